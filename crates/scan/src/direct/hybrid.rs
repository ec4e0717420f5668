//! Decodes Parquet's hybrid of run-length and bit-packed runs: levels and dictionary indices.

/// Bit-packed values come in groups of this many, so a group has as many bytes as a value has bits.
const GROUP_LENGTH: usize = 8;

/// Returns the element of `table` at each of the first `count` indices in `input`, or `None` if
/// `input` is truncated, an index is out of range or `bit_width` exceeds 20.
pub(crate) fn decode_runs<T: Copy>(
    mut input: &[u8],
    bit_width: usize,
    count: usize,
    table: &[T],
) -> Option<Vec<T>> {
    let mut values = Vec::with_capacity(count + GROUP_LENGTH);
    while values.len() < count {
        let header = read_varint(&mut input)?;
        let (length, remaining_count) = (header >> 1, count - values.len());
        if header & 1 == 0 {
            let bytes = input.split_off(..bit_width.div_ceil(8))?;
            let index = bytes.iter().rfold(0, |index, &byte| index << 8 | usize::from(byte));
            values.resize(values.len() + length.min(remaining_count), *table.get(index)?);
        } else {
            let group_count = length.min(remaining_count.div_ceil(GROUP_LENGTH));
            let groups = input.split_off(..group_count * bit_width)?;
            macro_rules! unpack_widths {
                ($($width:literal)*) => {
                    match bit_width {
                        $($width => unpack_groups::<T, $width>(groups, table, &mut values)?,)*
                        _ => return None,
                    }
                };
            }
            unpack_widths!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20);
        }
    }
    values.truncate(count);
    Some(values)
}

/// With a constant `BIT_WIDTH`, the inner loop unrolls into shifts by constants.
fn unpack_groups<T: Copy, const BIT_WIDTH: usize>(
    groups: &[u8],
    table: &[T],
    values: &mut Vec<T>,
) -> Option<()> {
    let (groups, start) = (groups.as_chunks::<BIT_WIDTH>().0, values.len());
    values.resize(start + groups.len() * GROUP_LENGTH, *table.first()?);
    for (group, unpacked) in groups.iter().zip(values[start..].as_chunks_mut::<GROUP_LENGTH>().0) {
        for (position, value) in unpacked.iter_mut().enumerate() {
            let first_bit = position * BIT_WIDTH;
            let get_byte = |offset| group.get(first_bit / 8 + offset).copied().unwrap_or(0);
            let bits = u32::from_le_bytes(std::array::from_fn(get_byte)) >> (first_bit % 8);
            *value = *table.get(bits as usize % (1 << BIT_WIDTH))?;
        }
    }
    Some(())
}

fn read_varint(input: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for shift in (0..u32::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The specification's example of the indices 0 to 7 in 3 bits each, then 200 times index 5.
    const RUNS: [u8; 7] = [0b11, 0b1000_1000, 0b1100_0110, 0b1111_1010, 0x90, 0x03, 5];

    #[test]
    fn decodes_any_prefix_of_both_kinds_of_run() {
        let expected = [&b"abcdefgh"[..], &[b'f'; 200]].concat();
        for count in 0..=expected.len() {
            assert_eq!(decode_runs(&RUNS, 3, count, b"abcdefgh").unwrap(), expected[..count]);
        }
    }

    #[test]
    fn rejects_truncated_input_and_indices_out_of_range() {
        assert_eq!(decode_runs(&RUNS, 3, 209, b"abcdefgh"), None);
        assert_eq!(decode_runs(&RUNS[..3], 3, 8, b"abcdefgh"), None);
        assert_eq!(decode_runs(&RUNS, 3, 8, b"abcdefg"), None);
        assert_eq!(decode_runs(&RUNS[4..], 3, 1, b"abcde"), None);
    }

    #[test]
    fn fuzz_runs() {
        for input in shoal_fuzz::generate_inputs(&[RUNS], 500) {
            for bit_width in (0..=33).chain([255]) {
                let values = decode_runs(&input, bit_width, 100, &[0_u8; 300]);
                assert!(values.is_none_or(|values| values.len() == 100));
            }
        }
    }
}
