//! The latest samples of a measurement.

use std::collections::VecDeque;

/// Holds up to `N` samples, and drops the oldest for a new one.
pub(crate) struct SlidingWindow<T, const N: usize>(VecDeque<T>);

impl<T, const N: usize> Default for SlidingWindow<T, N> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T: Copy, const N: usize> SlidingWindow<T, N> {
    pub(crate) fn push(&mut self, sample: T) {
        if self.0.len() == N {
            self.0.pop_front();
        }
        self.0.push_back(sample);
    }

    pub(crate) fn retain(&mut self, is_kept: impl FnMut(&T) -> bool) {
        self.0.retain(is_kept);
    }

    /// Returns the samples, newest first.
    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = T> {
        self.0.iter().rev().copied()
    }
}

/// Returns the sample that `percent` of the others precede, or `None` if there are no samples.
pub(crate) fn find_percentile<T: Copy + PartialOrd>(
    samples: impl IntoIterator<Item = T>,
    percent: usize,
) -> Option<T> {
    let mut samples = Vec::from_iter(samples);
    let index = samples.len().checked_sub(1)? * percent / 100;
    let compare = |left: &T, right: &T| left.partial_cmp(right).expect("no sample is NaN");
    Some(*samples.select_nth_unstable_by(index, compare).1)
}

pub(crate) fn find_median<T: Copy + PartialOrd>(samples: impl IntoIterator<Item = T>) -> Option<T> {
    find_percentile(samples, 50)
}
