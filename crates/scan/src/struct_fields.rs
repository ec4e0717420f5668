//! Removes the fields of struct columns that a fragment does not use from the schemas of its scans.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::physical_expr::expressions::{Column, IsNotNullExpr, IsNullExpr, Literal};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use datafusion::physical_plan::projection::ProjectionExec;
use shoal_core::TestSwitch;

use crate::{ScanSpec, TableScanExec};

type PlanRef = Arc<dyn ExecutionPlan>;

/// The names that lead from a column to a value that is read whole.
struct FieldPath {
    column_index: usize,
    names: Vec<String>,
}

/// Narrows each scan whose rows pass through filters into a projection or an aggregate.
pub fn narrow_struct_columns(fragment: PlanRef) -> Result<PlanRef> {
    let visit = |operator: PlanRef| {
        let is_consumer = operator.is::<ProjectionExec>() || operator.is::<AggregateExec>();
        if !is_consumer || TestSwitch::NoPruning.is_enabled() || !has_struct(&operator) {
            return Ok(Transformed::no(operator));
        }
        let Some(input) = narrow_input(&operator, Vec::new())? else {
            return Ok(Transformed::no(operator));
        };
        // The types of its expressions are unchanged.
        let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
        Ok(Transformed::yes(operator.replace_children(vec![input], options)?))
    };
    fragment.transform_up(visit).data()
}

fn has_struct(operator: &PlanRef) -> bool {
    let mut inputs = std::iter::successors(Some(operator), |it| it.children().first().copied());
    inputs.find(|it| it.is::<TableScanExec>()).is_some_and(|scan| {
        scan.schema().fields().iter().any(|it| matches!(it.data_type(), DataType::Struct(_)))
    })
}

/// Returns the input of `operator` with only what it reads, and the `paths` that it passes on.
fn narrow_input(operator: &PlanRef, mut paths: Vec<FieldPath>) -> Result<Option<PlanRef>> {
    add_paths(operator, &mut paths)?;
    let input = operator.children()[0];
    if let Some(filter) = input.downcast_ref::<FilterExec>() {
        if let Some(projection) = filter.projection() {
            paths.iter_mut().for_each(|path| path.column_index = projection[path.column_index]);
        }
        let Some(narrowed) = narrow_input(input, paths)? else { return Ok(None) };
        return Ok(Some(Arc::new(FilterExecBuilder::from(filter).with_input(narrowed).build()?)));
    }
    let Some(scan) = input.downcast_ref::<TableScanExec>() else { return Ok(None) };
    add_paths(input, &mut paths)?;
    let spec = scan.get_spec();
    let narrow_column = |(column_index, column): (usize, &FieldRef)| {
        if spec.key_columns.column_with_name(column.name()).is_some() {
            return column.clone();
        }
        let paths = paths.iter().filter(|path| path.column_index == column_index);
        narrow_field(column, &Vec::from_iter(paths.map(|path| &path.names[..])))
    };
    let columns = Vec::from_iter(spec.schema.fields().iter().enumerate().map(narrow_column));
    let schema = Arc::new(Schema::new_with_metadata(columns, spec.schema.metadata().clone()));
    Ok((schema != spec.schema)
        .then(|| Arc::new(scan.with_spec(ScanSpec { schema, ..ScanSpec::clone(spec) })) as PlanRef))
}

/// Adds what the expressions of `operator` read.
fn add_paths(operator: &PlanRef, paths: &mut Vec<FieldPath>) -> Result<()> {
    let mut visit = |node: &PhysicalExprRef| {
        let tested = (node.downcast_ref::<IsNullExpr>().map(IsNullExpr::arg))
            .or_else(|| node.downcast_ref::<IsNotNullExpr>().map(IsNotNullExpr::arg));
        // Any field of a struct records where it is NULL.
        if tested.is_some_and(|it| it.is::<Column>()) {
            return Ok(TreeNodeRecursion::Jump);
        }
        let Some(path) = parse_path(node) else { return Ok(TreeNodeRecursion::Continue) };
        paths.push(path);
        Ok(TreeNodeRecursion::Jump)
    };
    operator.apply_expressions(&mut |expression| expression.apply(&mut visit)).map(drop)
}

fn parse_path(node: &PhysicalExprRef) -> Option<FieldPath> {
    let call = node.downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == "get_field");
    let (column, names) = call.map_or(Some((node, &[][..])), |it| it.args().split_first())?;
    let parse_name = |name: &PhysicalExprRef| {
        Some(name.downcast_ref::<Literal>()?.value().try_as_str()??.to_owned())
    };
    Some(FieldPath {
        column_index: column.downcast_ref::<Column>()?.index(),
        names: names.iter().map(parse_name).collect::<Option<_>>()?,
    })
}

/// Returns `field` without the fields that none of `paths` leads to. A struct keeps at least one.
fn narrow_field(field: &FieldRef, paths: &[&[String]]) -> FieldRef {
    let DataType::Struct(children) = field.data_type() else { return field.clone() };
    if paths.iter().any(|path| path.is_empty()) {
        return field.clone();
    }
    let narrow_child = |(index, child): (usize, &FieldRef)| {
        let suffixes = paths.iter().filter(|path| path[0] == *child.name()).map(|path| &path[1..]);
        let suffixes = Vec::from_iter(suffixes);
        (!suffixes.is_empty() || paths.is_empty() && index == 0)
            .then(|| narrow_field(child, &suffixes))
    };
    let children = children.iter().enumerate().filter_map(narrow_child).collect();
    Arc::new(field.as_ref().clone().with_data_type(DataType::Struct(children)))
}
