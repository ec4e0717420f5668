//! Finds the scan of a plan that a better filter would make cheaper.

use datafusion::physical_expr::utils::collect_columns;
use shoal_monitor::UnprunedScan;
use shoal_planner::PlanRef;
use shoal_scan::TableScanExec;

/// Pruning gains little in a table with fewer files.
const MIN_FILE_COUNT: u64 = 8;
const MAX_COLUMN_COUNT: usize = 4;
const MAX_COLUMN_NAME_BYTES: usize = 64;

/// Returns the largest scan of `plan`, if it reads at least nine tenths of its table's files.
pub(crate) fn find_unpruned_scan(plan: &PlanRef) -> Option<UnprunedScan> {
    let (mut operators, mut scans) = (vec![plan], Vec::new());
    while let Some(operator) = operators.pop() {
        scans.extend(operator.downcast_ref::<TableScanExec>());
        operators.extend(operator.children());
    }
    let scan = scans.into_iter().max_by_key(|scan| scan.estimate_total_bytes())?;
    let table_file_count = scan.get_table_file_count().filter(|&count| count >= MIN_FILE_COUNT)?;
    let is_unpruned = |count: usize| 10 * count as u64 >= 9 * table_file_count;
    // Counting files compares their URLs, which a pruned scan is spared.
    let file_count = is_unpruned(scan.get_splits().len()).then(|| scan.count_files())?;
    is_unpruned(file_count).then(|| {
        let columns = scan.get_predicate().map(collect_columns).unwrap_or_default();
        let names = columns.iter().map(|column| column.name());
        let names = names.map(|name| &name[..name.floor_char_boundary(MAX_COLUMN_NAME_BYTES)]);
        let mut filter_columns: Vec<_> = names.map(str::to_owned).collect();
        filter_columns.sort_unstable();
        filter_columns.truncate(MAX_COLUMN_COUNT);
        let table_name = scan.get_spec().table_name.clone();
        UnprunedScan { table_name, file_count: file_count as u64, table_file_count, filter_columns }
    })
}
