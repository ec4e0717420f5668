//! Loops that are compiled for each common instruction set, and chosen at run time.
//!
//! The compiler vectorises them if the closure that they inline has no branch or bounds check.

use multiversion::multiversion;

macro_rules! define_loops {
    ($($function:item)*) => {$(
        #[multiversion(targets(
            "x86_64+avx512f+avx512bw+avx512dq+avx512vl+bmi2+popcnt",
            "x86_64+avx2+bmi2+popcnt",
        ))]
        $function
    )*};
}

define_loops! {
    /// Calls `update` with each element of `outputs` and the corresponding one of `inputs`.
    pub fn update_pairs<O, I: Copy, F: Fn(&mut O, I)>(outputs: &mut [O], inputs: &[I], update: F) {
        for (output, &input) in outputs.iter_mut().zip(inputs) {
            update(output, input);
        }
    }

    /// Like [`update_pairs`], with the index of each pair.
    pub fn update_indexed_pairs<O, I: Copy, F: Fn(u32, &mut O, I)>(outputs: &mut [O], inputs: &[I], update: F) {
        for (index, (output, &input)) in outputs.iter_mut().zip(inputs).enumerate() {
            update(index as u32, output, input);
        }
    }

    /// Reduces the corresponding elements of `left` and `right`.
    pub fn fold_pairs<L: Copy, R: Copy, A, F: Fn(A, L, R) -> A>(
        left: &[L],
        right: &[R],
        initial: A,
        combine: F,
    ) -> A {
        let mut result = initial;
        for (&left, &right) in left.iter().zip(right) {
            result = combine(result, left, right);
        }
        result
    }
}

/// Reduces `values`.
pub fn fold_values<T: Copy, A>(values: &[T], initial: A, combine: impl Fn(A, T) -> A) -> A {
    fold_pairs(values, values, initial, |result, value, _| combine(result, value))
}

/// Returns the number of elements of `mask` that are true.
pub fn count_true(mask: &[bool]) -> usize {
    // Narrow sums vectorise better than wide ones.
    let count_chunk = |chunk| usize::from(fold_values(chunk, 0, |sum, bit| sum + u16::from(bit)));
    mask.chunks(u16::MAX.into()).map(count_chunk).sum()
}

/// Returns `transform` of each of `values`.
pub fn map_values<I: Copy, O: Copy>(values: &[I], transform: impl Fn(I) -> O) -> Vec<O> {
    let mut results = Vec::new();
    append_values(&mut results, values, transform);
    results
}

/// Appends `transform` of each of `values` to `results`, without clearing their memory first.
#[expect(
    unsafe_code,
    reason = "the loop of `Vec::extend` is not compiled for each instruction set"
)]
pub fn append_values<I: Copy, O: Copy>(
    results: &mut Vec<O>,
    values: &[I],
    transform: impl Fn(I) -> O,
) {
    results.reserve_exact(values.len());
    let slots = &mut results.spare_capacity_mut()[..values.len()];
    update_pairs(slots, values, move |slot, value| _ = slot.write(transform(value)));
    // SAFETY: `update_pairs` has written each of the `values.len()` slots after the last element.
    unsafe { results.set_len(results.len() + values.len()) };
}

/// Asks the CPU to load the element of `values` at `index`, which need not exist, into its caches.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch_element<T>(values: &[T], index: usize) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "the standard library has no stable prefetch but the intrinsic")]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch of any address has no other effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(values.as_ptr().wrapping_add(index).cast());
    }
}
