use itertools::Itertools;
use num_bigint::BigInt;
use xxhash_rust::xxh3::xxh3_128;

use super::digits::Digits;
use super::value::{BigDecimal, Decimal};
use super::*;

/// Returns numbers of every length up to [`MAX_DIGIT_COUNT`], with both signs and several scales.
fn list_numbers() -> Vec<BigDecimal> {
    let magnitudes = (0..=MAX_DIGIT_COUNT as u32).flat_map(|length| {
        let (limit, random) =
            (BigInt::from(10).pow(length), BigInt::from(xxh3_128(&length.to_le_bytes())));
        [random.pow(2) % &limit, &limit - 1, limit / 10]
    });
    let scales = [0, 2, 20, 1, 37, 70, 16].into_iter().cycle();
    let numbers = magnitudes.zip(scales).map(|(digits, scale)| BigDecimal { digits, scale });
    numbers
        .enumerate()
        .map(|(index, number)| if index % 2 == 0 { number } else { -number })
        .collect()
}

fn format_bits<D: Digits>(bits: i256) -> Option<String> {
    Decimal::<D>::decode_bits(bits).map(|it| it.to_string())
}

#[test]
fn encoding_preserves_digits_and_scale() {
    for number in list_numbers() {
        let (bits, expected) = (number.encode_bits().unwrap(), number.to_string());
        assert!(bits.count_digits() <= DECIMAL256_MAX_PRECISION.into());
        assert_eq!(format_bits::<BigInt>(bits).unwrap(), expected);
        assert_eq!(format_bits::<i256>(bits).unwrap(), expected);
        assert_eq!(
            format_bits::<i128>(bits),
            (number.digits.count_digits() <= 38).then_some(expected)
        );
        assert_eq!(
            format_bits::<BigInt>(canonicalize_bits(bits)),
            Some(number.trim_zeros().to_string())
        );
    }
}

#[test]
fn encoding_is_stable() {
    let bits = Decimal::<i128> { digits: -150, scale: 2 }.encode_bits().unwrap();
    let magnitude = (BigInt::from(1025) << 230) + ((15 * BigInt::from(10).pow(36)) << 103);
    assert_eq!(BigInt::from_i256(bits), Some(magnitude * -1024 + 2));
}

#[test]
fn keys_compare_as_the_numbers_do() {
    let numbers = list_numbers();
    for (left, right) in numbers.iter().cartesian_product(&numbers) {
        let expected = left.try_add(&-right.clone()).unwrap().digits.cmp(&BigInt::ZERO);
        let keys = [left, right].map(|it| canonicalize_bits(it.encode_bits().unwrap()));
        assert_eq!(keys[0].cmp(&keys[1]), expected, "{left} and {right}");
    }
}

#[test]
fn narrow_arithmetic_overflows_or_equals_wide_arithmetic() {
    fn compute_results<D: Digits>(operands: [i256; 2]) -> [Option<i256>; 4] {
        let [Some(left), Some(right)] = operands.map(Decimal::<D>::decode_bits) else {
            return [None; 4];
        };
        let remainder = left.divide_with_remainder(&right).map(|it| it.1);
        [left.try_add(&right), left.try_multiply(&right), left.try_divide(&right), remainder]
            .map(|result| result?.encode_bits())
    }
    let numbers = list_numbers().iter().map(|it| it.encode_bits().unwrap()).collect_vec();
    for (&left, &right) in numbers.iter().cartesian_product(numbers.iter().step_by(5)) {
        let expected = compute_results::<BigInt>([left, right]);
        for results in
            [compute_results::<i128>([left, right]), compute_results::<i256>([left, right])]
        {
            assert!(
                results.iter().zip(expected).all(|(it, expected)| it.is_none() || *it == expected)
            );
        }
    }
}

#[test]
fn only_fractional_digits_are_rounded_to_fit() {
    let reformat = |text: &str| {
        let texts = format_values(&parse_constant(text).ok()?.to_array().unwrap()).unwrap();
        Some(ScalarValue::try_from_array(&texts, 0).unwrap().to_string())
    };
    assert_eq!(reformat(&format!("9.{}", "9".repeat(69))), Some(format!("10.{}", "0".repeat(68))));
    assert_eq!(reformat("1e300"), Some(format!("1{}", "0".repeat(300))));
    assert_eq!(reformat(" -.50e-1 ").unwrap(), "-0.050");
    for text in [&"1".repeat(70), "1e1000", "1e-1001", "", ".", "1e", "--1", "1.-2"] {
        assert_eq!(reformat(text), None, "{text}");
    }
}
