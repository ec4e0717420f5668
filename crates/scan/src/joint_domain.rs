//! Evaluates a function of several columns once for each combination of their codes.

use shoal_vector::loops::update_pairs;
use shoal_vector::{Code, CodedVector, Codes, Vector, with_codes};

/// It pays if there are this many times more rows than combinations.
const MIN_ROWS_PER_COMBINATION: usize = 4;

/// Returns the result of `evaluate` for `inputs`, unless they have many combinations or it fails.
pub(crate) fn evaluate_combinations(
    inputs: &[Vector],
    row_count: usize,
    evaluate: impl Fn(&[Vector], usize) -> Option<Vector>,
) -> Option<Vector> {
    let max_count = (row_count / MIN_ROWS_PER_COMBINATION).min(u16::MAX.into());
    let inputs: Vec<_> = inputs.iter().map(Vector::as_coded).collect::<Option<_>>()?;
    // The codes of an input are one digit of a combination's index.
    let get_first_code = |input: &CodedVector| u64::from(!input.has_nulls).min(input.max_code);
    let get_radix = |input: &CodedVector| (input.max_code - get_first_code(input)).checked_add(1);
    let count = inputs.iter().try_fold(1_u64, |count, it| count.checked_mul(get_radix(it)?));
    let count = count.filter(|&count| count <= max_count as u64)?;

    let (mut domains, mut strides, mut stride) = (Vec::new(), Vec::new(), 1);
    for input in &inputs {
        let (first_code, radix) = (get_first_code(input), get_radix(input)?);
        let codes = Vec::from_iter((0..count).map(|index| first_code + index / stride % radix));
        domains.push(input.list_domain(max_count + 1)?.take_rows(&codes.into()).ok()?);
        strides.push(stride as u16);
        stride *= radix;
    }
    let results = evaluate(&domains, count as usize)?.encode_strings();

    let mut indices = vec![0_u16; row_count];
    for (input, stride) in inputs.into_iter().zip(strides) {
        let first_code = get_first_code(input) as u16;
        with_codes!(&input.codes, |codes| update_pairs(&mut indices, codes, move |index, code| {
            let digit = (code.widen() as u16).wrapping_sub(first_code);
            *index = index.wrapping_add(digit.wrapping_mul(stride));
        }));
    }
    results.take_rows(&Codes::from_values(&indices, count - 1, u64::from)).ok()
}
