use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{cast, concat, take};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::{
    CodedVector, Codes, PackedVector, Selection, Values, Vector, read_vectors, write_vectors,
};

/// Returns pools of values whose ranges lie on both sides of each code width.
fn create_integer_pools() -> Vec<Vec<Option<i64>>> {
    let spans = [0, 1, 254, 255, 65_534, 65_535, (1 << 32) - 2, (1 << 32) - 1];
    let mut pools = vec![vec![None], vec![Some(i64::MIN + 1), Some(i64::MAX), None]];
    for (start, span) in
        [-300, 0, 1 << 40].into_iter().flat_map(|start| spans.map(|span| (start, span)))
    {
        let values = vec![Some(start), Some(start + span / 2), Some(start + span)];
        pools.extend([[values.clone(), vec![None]].concat(), values]);
    }
    pools
}

fn sample_rows(pool: &dyn Array, row_count: usize, random: &mut StdRng) -> ArrayRef {
    let indices = (0..row_count).map(|_| random.random_range(0..pool.len() as u32));
    take(pool, &UInt32Array::from_iter_values(indices), None).unwrap()
}

fn encode_coded(array: &ArrayRef) -> CodedVector {
    Vector::from_array(array).as_coded().unwrap().clone()
}

#[test]
fn decodes_slices_and_rows_of_every_type_unchanged() {
    let strings = [Some(""), Some("ltl"), Some("more than twelve bytes"), Some("é"), None];
    let mut pools: Vec<ArrayRef> = vec![
        Arc::new(BooleanArray::from(vec![Some(true), Some(false), None])),
        Arc::new(BooleanArray::from(vec![true])),
        Arc::new(Float64Array::from(vec![Some(-0.0), Some(f64::NAN), Some(1.5), None])),
        Arc::new(Float64Array::from(vec![Some(-0.0), Some(0.0), Some(-0.07), Some(8818.7), None])),
        Arc::new(Float64Array::from(vec![2147483647.0, -2147483647.0])),
        Arc::new(Float64Array::from(vec![1.0, 2147483648.0, f64::INFINITY, 0.1 + 0.2])),
        Arc::new(Float32Array::from(vec![Some(2.5), None])),
        Arc::new(Int64Array::from(vec![i64::MIN, 0])),
        Arc::new(Decimal128Array::from(vec![Some(1 << 64), Some(-1), None])),
        Arc::new(StringViewArray::from_iter(strings)),
        Arc::new(StringArray::from_iter(strings)),
        Arc::new(StringViewArray::from_iter_values((0..900).map(|index| format!("{index:20}")))),
    ];
    let lists = [Some(vec![Some(1), None]), None, Some(vec![])];
    let lists: ArrayRef = Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists));
    let fields = vec![("a", lists.clone()), ("b", pools[0].clone()), ("c", pools[9].slice(2, 3))];
    pools.extend([lists, Arc::new(StructArray::try_from(fields).unwrap())]);
    let zoned = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    for pool in create_integer_pools() {
        for data_type in [
            DataType::Int16,
            DataType::Int32,
            DataType::Int64,
            DataType::Decimal128(38, 0),
            zoned.clone(),
        ] {
            pools.push(cast(&Int64Array::from(pool.clone()), &data_type).unwrap());
        }
    }
    let mut random = StdRng::seed_from_u64(1);
    for pool in pools {
        for row_count in [0, 1, 64, 1001] {
            let array = sample_rows(&pool, row_count + 3, &mut random).slice(3, row_count);
            let indices: Vec<u32> = (0..row_count as u32).rev().step_by(3).collect();
            let expected = take(&array, &UInt32Array::from(indices.clone()), None).unwrap();
            for vector in [Vector::from_array(&array), Vector::from_array(&array).encode_strings()]
            {
                assert_eq!(&vector.to_array().unwrap(), &array);
                let mut bytes = Vec::new();
                let packed = PackedVector::pack(&vector);
                write_vectors(&[vector.clone().into(), packed.clone()], &mut bytes);
                let copies = read_vectors(&bytes, array.data_type()).unwrap();
                assert!(
                    copies
                        .iter()
                        .map(|copy| copy.unpack().unwrap().to_array().unwrap())
                        .eq([array.clone(), array.clone()])
                );
                assert!(read_vectors(&bytes[..bytes.len() - 1], array.data_type()).is_none());
                let rows = vector.take_rows(&indices.clone().into()).unwrap();
                assert_eq!(&rows.to_array().unwrap(), &expected);
                let rows = packed.take_rows(&indices.clone().into()).unwrap();
                assert_eq!(&rows.to_array().unwrap(), &expected);
                let rows =
                    Vector::gather_rows(&[(&packed, &indices), (&copies[0], &indices)]).unwrap();
                assert_eq!(&rows.to_array().unwrap(), &concat(&[&expected, &expected]).unwrap());
                let Some(coded) = vector.as_coded() else { continue };
                let Some(domain) = coded.list_domain(300) else { continue };
                assert_eq!(&domain.take_rows(&coded.codes).unwrap().to_array().unwrap(), &array);
            }
        }
    }
}

#[test]
fn packs_decimal_floats_distinct_strings_and_constants() {
    let rows = || 0..10_000;
    let measure_row = |array: ArrayRef| {
        PackedVector::pack(&Vector::from_array(&array)).measure_unshared_bytes(None) / array.len()
    };
    let floats = rows().map(|row| (row % 3 == 0).then_some(f64::from(row - 5000) / 100.0));
    assert_eq!(measure_row(Arc::new(Float64Array::from_iter(floats))), 2);
    let strings = rows().map(|row| format!("{row:20}"));
    assert_eq!(measure_row(Arc::new(StringViewArray::from_iter_values(strings))), 24);
    assert_eq!(measure_row(Arc::new(Date32Array::from_iter_values(rows().map(|_| 7)))), 0);
}

#[test]
fn chooses_the_narrowest_codes() {
    let encode_pair = |values: [i128; 2]| {
        encode_coded(&(Arc::new(Decimal128Array::from(values.to_vec())) as _)).codes
    };
    assert!(matches!(encode_pair([1000, 1254]), Codes::U8(_)));
    assert!(matches!(encode_pair([1000, 1255]), Codes::U16(_)));
    assert!(matches!(encode_pair([-1, 1 << 31]), Codes::U32(_)));
}

#[test]
fn selects_the_rows_in_every_range() {
    let mut random = StdRng::seed_from_u64(2);
    for pool in create_integer_pools() {
        let neighbours = pool
            .iter()
            .flatten()
            .flat_map(|&value| [-1, 0, 1].map(|step| i128::from(value) + step));
        let bounds: Vec<i128> = neighbours.chain([i128::MIN, i128::MAX]).collect();
        for _ in 0..30 {
            let mut selection = Selection::new(77);
            let mut expected: Vec<u64> = (0..77).collect();
            for _ in 0..2 {
                let array = sample_rows(&Int64Array::from(pool.clone()), 77, &mut random);
                let [first, last] = [(); 2].map(|()| *bounds.choose(&mut random).unwrap());
                assert!(selection.retain_integers(&encode_coded(&array), &(first..=last)));
                let values: Vec<_> = array.as_primitive::<Int64Type>().iter().collect();
                expected.retain(|&index| {
                    values[index as usize]
                        .is_some_and(|value| (first..=last).contains(&value.into()))
                });
            }
            let indices = selection.list_indices();
            let actual: Vec<_> =
                (0..indices.get_count()).map(|index| indices.get_code(index)).collect();
            assert_eq!((selection.get_selected_count(), actual), (expected.len(), expected));
        }
    }
}

#[test]
fn shared_string_buffers_are_counted_once() {
    let create_strings = || arrow::array::StringViewArray::from(vec!["x".repeat(100_000); 2]);
    let (strings, other_strings) = (create_strings(), create_strings());
    let [first, second, other] = [strings.slice(0, 1), strings.slice(1, 1), other_strings]
        .map(|array| Vector::Plain(Arc::new(array)));
    assert!(second.measure_unshared_bytes(Some(&first)) < 1000);
    assert_eq!(second.measure_unshared_bytes(Some(&other)), second.get_memory_bytes());
}

#[test]
fn group_key_of_sparse_numbers_is_plain_or_has_a_dictionary() {
    let timestamp = DataType::Timestamp(TimeUnit::Microsecond, None);
    for data_type in [DataType::Decimal128(38, 2), timestamp, DataType::Float64] {
        let array = cast(&Int64Array::from(vec![Some(3), None, Some(256)]), &data_type).unwrap();
        for vector in [Vector::Plain(array.clone()), Vector::from_array(&array)] {
            let key = vector.clone().encode_group_key();
            let has_dictionary = key.as_coded().map(|it| matches!(it.values, Values::Numbers(_)));
            assert_eq!(has_dictionary, vector.as_coded().map(|_| true));
            assert_eq!(&key.to_array().unwrap(), &array);
        }
    }
}
