//! In a stream of commits, each delete file is decoded once, and a commit costs what its keys do.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::Int64Type;
use datafusion::logical_expr::Operator::Eq;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use shoal_scan::{DeleteFile, DeleteGroup, Deletes, ScanSpec, Split};

use crate::fixture::{Fixture, create_batch, create_comparison, create_scan};

type Key = Option<i64>;

/// A table whose `c1` is a key, `c2` the key as text, `c3` its tenant and `c4` a row's serial number.
struct Table {
    fixture: Fixture,
    spec: ScanSpec,
    splits: Vec<Split>,
    /// The key of each row, and whether the row is live.
    rows: Vec<(Key, bool)>,
}

fn get_tenant(key: Key) -> i64 {
    key.unwrap_or(0) % 50
}

fn create_rows(keys: &[Key], first_number: usize) -> RecordBatch {
    create_batch(vec![
        Arc::new(Int64Array::from(keys.to_vec())),
        Arc::new(StringViewArray::from_iter(keys.iter().map(|it| it.map(|it| it.to_string())))),
        Arc::new(Int64Array::from_iter_values(keys.iter().copied().map(get_tenant))),
        Arc::new(Int64Array::from_iter_values((first_number as i64..).take(keys.len()))),
    ])
}

impl Table {
    fn new(key_ids: &[i32], row_count: i64) -> Self {
        let mut spec = ScanSpec::new("test", create_rows(&[], 0).schema());
        spec.key_columns = Arc::new(spec.schema.project(&list_indices(key_ids)).unwrap());
        spec.delete_groups = vec![DeleteGroup { key_ids: key_ids.to_vec(), files: Vec::new() }];
        let mut table = Self { fixture: Fixture::new(), spec, splits: vec![], rows: vec![] };
        table.append_rows(&Vec::from_iter((0..row_count).map(|it| (it != 7).then_some(it))));
        table
    }

    fn append_rows(&mut self, keys: &[Key]) {
        let mut split = self.fixture.write_file(&create_rows(keys, self.rows.len()));
        let first_file_index = self.spec.delete_groups[0].files.len();
        split.deletes = vec![Deletes::Group { group_index: 0, first_file_index }];
        self.splits.push(split);
        self.rows.extend(keys.iter().map(|&key| (key, true)));
    }

    fn add_delete_file(&mut self, rows: &RecordBatch) {
        let Split { url, file_size, .. } = self.fixture.write_file(rows);
        let file = DeleteFile { url, file_size, generation: 0, row_count: None };
        self.spec.delete_groups[0].files.push(file);
    }

    fn delete_keys(&mut self, keys: &[Key]) {
        let indices = list_indices(&self.spec.delete_groups[0].key_ids);
        self.add_delete_file(&create_rows(keys, 0).project(&indices).unwrap());
        self.rows.iter_mut().for_each(|(key, is_live)| *is_live &= !keys.contains(key));
    }

    /// Compares the rows of `tenant`, or all rows, with the expected ones.
    fn check_rows(&self, tenant: Option<i64>) {
        let predicate = tenant.map(|it| create_comparison(&self.spec.schema, "c3", Eq, it));
        // A catalog omits a group of which no file applies.
        let mut splits = self.splits.clone();
        let first_file_index = self.spec.delete_groups[0].files.len();
        let no_files = Deletes::Group { group_index: 0, first_file_index };
        splits.iter_mut().for_each(|split| split.deletes.retain(|it| *it != no_files));
        let scan = create_scan(&self.spec, predicate.as_ref(), &splits);
        let actual = self.fixture.execute_scan(&scan).unwrap();
        let expected = (0..).zip(&self.rows).filter(|(_, (key, is_live))| {
            *is_live && tenant.is_none_or(|tenant| tenant == get_tenant(*key))
        });
        let actual = actual.column(3).as_primitive::<Int64Type>().values();
        assert!(actual.iter().copied().eq(expected.map(|it| it.0)), "{first_file_index} files");
    }
}

fn list_indices(field_ids: &[i32]) -> Vec<usize> {
    field_ids.iter().map(|&id| id as usize - 1).collect()
}

#[test]
fn upserts_leave_the_expected_rows() {
    for (seed, key_ids) in [&[1][..], &[2], &[3, 2]].into_iter().enumerate() {
        let random = &mut StdRng::seed_from_u64(seed as u64);
        let mut table = Table::new(key_ids, if seed == 0 { 33_000 } else { 3000 });
        for commit in 0..40 {
            let generate_key = |_| Some(random.random_range(0..table.rows.len() as i64) / 3 * 3);
            let mut keys = Vec::from_iter((0..10).map(generate_key));
            keys.extend((commit % 13 == 12).then_some(None));
            table.delete_keys(&keys);
            table.append_rows(&keys[3..]);
            for _ in 0..random.random_range(0..3) {
                table.check_rows(random.random_bool(0.7).then(|| get_tenant(keys[0])));
            }
        }
        table.check_rows(None);
        assert_eq!(table.fixture.get_counter("delete_loads_total"), 40);
    }
}

#[test]
fn thousands_of_commits_test_only_the_rows_of_their_keys() {
    const ROW_COUNT: i64 = 4000;
    let mut table = Table::new(&[1], ROW_COUNT);
    for commit in 0..500 {
        (0..4).for_each(|index| table.delete_keys(&[Some(8 + commit * 4 + index)]));
        table.check_rows(Some(commit % 50));
    }
    assert_eq!(table.fixture.get_counter("delete_loads_total"), 2000);
    // The index is built during the third scan.
    assert_eq!(table.fixture.get_counter("delete_tests_total"), 3 * ROW_COUNT as u64 + 497 * 4);
}

#[test]
fn position_delete_files_of_a_partition_are_decoded_once() {
    let mut table = Table::new(&[], 1000);
    for commit in 0..20 {
        let last_url = &*table.splits.last().unwrap().url;
        let urls: ArrayRef = Arc::new(StringViewArray::from(vec![&*table.splits[0].url, last_url]));
        let positions: ArrayRef = Arc::new(Int64Array::from(vec![commit, 0]));
        table.add_delete_file(
            &RecordBatch::try_from_iter([("file_path", urls), ("pos", positions)]).unwrap(),
        );
        table.rows[commit as usize].1 = false;
        table.rows[if commit == 0 { 0 } else { 998 + 2 * commit as usize }].1 = false;
        table.append_rows(&[Some(1), Some(2)]);
        table.check_rows((commit % 2 == 0).then_some(commit));
        table.check_rows(None);
    }
    assert_eq!(table.fixture.get_counter("delete_loads_total"), 20);
}
