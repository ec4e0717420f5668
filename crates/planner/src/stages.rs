//! A split plan before it is encoded.

use std::collections::BTreeMap;
use std::fmt;

use arrow::datatypes::Schema;
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::physical_plan::displayable;
use itertools::Itertools;
use shoal_core::{InputMode, QueryGraph, Stage, StageIndex, StageInput, Tasks};
use shoal_sql::convert_error;

use crate::PlanRef;
use crate::analysis::{is_deterministic, is_reducing, list_operators, list_scans};
use crate::fragment::{BucketRule, Fragment, encode_schema};
use crate::operators::Exchange;
use crate::reuse::{IndexedResults, ReusedResults, create_scan_tasks};
use crate::shape::hash_shape;

/// The stages of a query, each after its inputs. It displays as the text of `EXPLAIN`.
#[derive(Debug)]
pub struct StagedPlan {
    pub(crate) stages: Vec<PlannedStage>,
    /// The result stage of each alternative plan, with the conditions under which it is chosen.
    pub(crate) results: BTreeMap<StageIndex, Vec<StageInput>>,
}

#[derive(Debug)]
pub(crate) struct PlannedStage {
    pub(crate) fragment: Fragment,
    pub(crate) tasks: PlannedTasks,
}

#[derive(Debug)]
pub(crate) enum PlannedTasks {
    /// One task for each split or file group of these table scans.
    Scan(Vec<PlanRef>),
    Buckets(u32),
}

impl StagedPlan {
    /// Returns the fragment of each stage.
    pub fn list_fragments(&self) -> impl Iterator<Item = &Fragment> {
        self.stages.iter().map(|stage| &stage.fragment)
    }

    /// Encodes the stages. `result_schema` has the client's column names.
    pub fn encode_graph(&self, result_schema: &Schema) -> shoal_core::Result<QueryGraph> {
        self.encode_remainder(result_schema, &ReusedResults::new())
    }

    /// Like [`Self::encode_graph`], without tasks for the splits that `reused` covers.
    pub fn encode_remainder(
        &self,
        result_schema: &Schema,
        reused: &ReusedResults,
    ) -> shoal_core::Result<QueryGraph> {
        let result_schema = encode_schema(result_schema).map_err(convert_error)?;
        let stages = (self.stages.iter().zip(0..)).map(|(stage, index)| {
            let conditions = self.results.get(&index);
            let mut stage =
                stage.encode(conditions.map(|_| result_schema.clone()), reused.get(&index))?;
            stage.inputs.extend(conditions.into_iter().flatten());
            Ok(stage)
        });
        let stages = stages.collect::<Result<_>>().map_err(convert_error)?;
        Ok(QueryGraph { stages, result_schema })
    }
}

impl PlannedStage {
    fn encode(
        &self,
        result_schema: Option<Bytes>,
        indexed: Option<&IndexedResults>,
    ) -> Result<Stage> {
        let inputs = list_operators(&self.fragment.plan)
            .filter_map(|operator| Exchange::from_plan(operator).map(Exchange::get_input))
            .unique_by(|input| input.stage)
            .collect();
        let tasks = match &self.tasks {
            PlannedTasks::Scan(scans) => Tasks::Scan(create_scan_tasks(scans, indexed)?),
            PlannedTasks::Buckets(count) => Tasks::Buckets(*count),
        };
        let is_deterministic = is_deterministic(&self.fragment.plan);
        let fragment = Fragment { result_schema, ..self.fragment.clone() }.encode()?;
        Ok(Stage {
            fragment,
            shape: hash_shape(&self.fragment.plan),
            is_reducing: list_operators(&self.fragment.plan).any(is_reducing),
            tasks,
            inputs,
            is_deterministic,
        })
    }
}

impl fmt::Display for StagedPlan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, PlannedStage { fragment, tasks }) in self.stages.iter().enumerate() {
            write!(formatter, "Stage {index}: {tasks}")?;
            match fragment.bucket_rule {
                BucketRule::Hash if fragment.bucket_count == 1 => {}
                BucketRule::Hash => {
                    write!(formatter, ", shuffled by [{}]", fragment.keys.iter().format(", "))?;
                }
                BucketRule::LastColumn => formatter.write_str(", shuffled by cells")?,
                BucketRule::DistinctValues => {
                    formatter.write_str(", shuffled by distinct values")?
                }
                BucketRule::Task => formatter.write_str(", concatenated in order")?,
            }
            if !is_deterministic(&fragment.plan) {
                formatter.write_str(", nondeterministic")?;
            }
            for input in self.results.get(&(index as StageIndex)).into_iter().flatten() {
                if let InputMode::Condition { row_limit, is_exceeded } = input.mode {
                    let relation = if is_exceeded { "over" } else { "at most" };
                    write!(
                        formatter,
                        ", if stage {} has {relation} {row_limit} rows",
                        input.stage
                    )?;
                }
            }
            writeln!(formatter)?;
            for line in displayable(fragment.plan.as_ref()).indent(false).to_string().lines() {
                writeln!(formatter, "  {line}")?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for PlannedTasks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Scan(scans) => {
                let counts = scans.iter().flat_map(list_scans).map(|scan| scan.get_splits().len());
                write!(formatter, "splits={}", counts.sum::<usize>())?;
                let mut sizes =
                    scans.iter().flat_map(list_scans).filter_map(|it| it.describe_files());
                sizes.try_for_each(|size| write!(formatter, ", {size}"))
            }
            Self::Buckets(1) => formatter.write_str("single task"),
            Self::Buckets(count) => write!(formatter, "buckets={count}"),
        }
    }
}
