//! `TABLESAMPLE`. Both of its methods select each row independently.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, SetExpr, TableFactor, TableSample, TableSampleKind, TableSampleMethod,
    TableSampleQuantity,
};
use shoal_core::{Error, ErrorKind, Result};

use super::normalize::{create_call, create_string, select_all_from};
use super::relations::create_alias;
use super::{create_unsupported_error, fold_object_name};

/// Rewrites `factor`, if it is sampled, to a derived table with a filter on `random()`.
pub(super) fn rewrite_sample(factor: &mut TableFactor) -> Result<()> {
    let (sample, alias, lateral) = match factor {
        TableFactor::Table { sample: sample @ Some(_), alias, name, .. } => {
            let default_alias = fold_object_name(name).pop().map(|name| create_alias(&name));
            (sample.take(), alias.take().or(default_alias), false)
        }
        TableFactor::Derived { sample: sample @ Some(_), alias, lateral, .. } => {
            (sample.take(), alias.take(), *lateral)
        }
        _ => return Ok(()),
    };
    let condition = Expr::BinaryOp {
        left: Box::new(create_call("random", [])),
        op: BinaryOperator::Lt,
        right: Box::new(create_string(parse_percentage(sample)? / 100.0)),
    };
    let mut subquery = Box::new(select_all_from(factor.clone()));
    if let SetExpr::Select(select) = &mut *subquery.body {
        select.selection = Some(condition);
    }
    *factor = TableFactor::Derived { lateral, subquery, alias, sample: None };
    Ok(())
}

fn parse_percentage(sample: Option<TableSampleKind>) -> Result<f64> {
    if let Some(TableSampleKind::AfterTableAlias(sample)) = sample
        && let TableSample {
            name: Some(TableSampleMethod::Bernoulli | TableSampleMethod::System),
            quantity: Some(TableSampleQuantity { value, unit: None, .. }),
            seed: None,
            offset: None,
            ..
        } = *sample
    {
        let percentage = value.to_string().parse().ok().filter(|it| (0.0..=100.0).contains(it));
        return percentage.ok_or_else(|| {
            let message = format!("the sample percentage {value} is not a literal from 0 to 100");
            Error::new(ErrorKind::InvalidParameter, message)
        });
    }
    Err(create_unsupported_error("TABLESAMPLE with REPEATABLE, or other than BERNOULLI or SYSTEM,"))
}
