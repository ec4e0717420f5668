//! Decoding a damaged plan ends, without exhausting the stack or the memory.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use shoal_core::Tasks;
use shoal_fuzz::generate_inputs;
use shoal_planner::{Fragment, TaskDescriptor, split_plan};
use shoal_sql::{create_session_config, create_task_context};

use crate::harness::list_strategies;
use crate::tables::Tables;

#[tokio::test]
async fn fuzz_fragments_and_descriptors() {
    let sql = "select c.s, sum(o.d) from orders o join customers c on o.k = c.id group by 1";
    let tables = Tables::create_sample();
    let (mut fragments, mut descriptors) = (Vec::new(), Vec::new());
    for options in list_strategies() {
        let query = tables.plan_query(sql).await;
        for stage in split_plan(query.plan, &query.schema, &options).unwrap().stages {
            fragments.push(stage.fragment);
            if let Tasks::Scan(tasks) = stage.tasks {
                descriptors.extend(tasks.iter().map(|task| task.descriptor.clone()));
            }
        }
    }

    let context = create_task_context(create_session_config(), Arc::default());
    // DataFusion panics on some inconsistent plans, which fails only the attempt.
    let is_decoded = |input: &[u8]| {
        catch_unwind(AssertUnwindSafe(|| Fragment::decode(input, &context).is_ok()))
            .unwrap_or(false)
    };
    assert!(fragments.iter().all(|fragment| is_decoded(fragment)));
    assert!(generate_inputs(&fragments, 1000).filter(|input| !is_decoded(input)).count() > 0);
    let inputs = generate_inputs(&descriptors, 5000);
    assert!(inputs.filter(|input| TaskDescriptor::decode(input).is_err()).count() > 0);
}
