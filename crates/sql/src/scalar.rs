//! One scalar expression or literal of the dialect, outside any query.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::record_batch::{RecordBatch, RecordBatchOptions};
use datafusion::common::{DFSchema, Result as DataFusionResult, ScalarValue};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::PhysicalExpr;
use datafusion::sql::planner::{PlannerContext, SqlToRel};
use datafusion::sql::sqlparser::ast;
use shoal_core::Result;

use crate::binder::{Binder, extract_key};
use crate::context::get_shared_state;
use crate::kernels::json::binary::JSONB;
use crate::kernels::text;
use crate::provider::QueryContext;
use crate::syntax::{check_calls, mark_json_expressions, normalize_tree};
use crate::tables::TableSources;
use crate::{Session, convert_error};

/// An expression without subqueries or aggregates, which is evaluated one row at a time.
#[derive(Debug)]
pub struct ScalarExpression {
    expr: Arc<dyn PhysicalExpr>,
    input_schema: SchemaRef,
    data_type: DataType,
}

impl ScalarExpression {
    /// Compiles `expr`, which may name `columns` and `parameters`.
    pub fn compile(
        session: &Session,
        mut expr: ast::Expr,
        columns: Vec<Field>,
        parameters: &[ScalarValue],
    ) -> Result<Self> {
        check_calls(&expr)?;
        mark_json_expressions(&mut expr);
        normalize_tree(&mut expr)?;
        let compile = || -> DataFusionResult<Self> {
            let (state, no_tables) = (get_shared_state(), TableSources::default());
            let binder = Binder::for_catalog_query(session, parameters)?;
            if columns.iter().any(|column| *column.data_type() == JSONB) {
                binder.assume_jsonb();
            }
            let context = QueryContext::new(state, &no_tables, &binder);
            let input_schema = Arc::new(Schema::new(columns));
            let schema = Arc::new(DFSchema::try_from(input_schema.clone())?);
            let expr =
                SqlToRel::new(&context).sql_to_expr(expr, &schema, &mut PlannerContext::new())?;
            let simplifier =
                ExprSimplifier::new(SimplifyContext::builder().with_schema(schema.clone()).build());
            let expr = simplifier.simplify(simplifier.coerce(expr, &schema)?)?;
            let expr = state.create_physical_expr(expr, &schema)?;
            Ok(Self { data_type: expr.data_type(&input_schema)?, expr, input_schema })
        };
        compile().map_err(convert_error)
    }

    /// Returns the type of the result.
    pub fn get_type(&self) -> &DataType {
        &self.data_type
    }

    /// Returns whether each evaluation may have another result.
    pub fn is_volatile(&self) -> bool {
        is_volatile(&self.expr)
    }

    /// Evaluates the expression on `columns`, each of which has one row.
    pub fn evaluate(&self, columns: Vec<ArrayRef>) -> Result<ScalarValue> {
        let evaluate = || -> DataFusionResult<ScalarValue> {
            let options = RecordBatchOptions::new().with_row_count(Some(1));
            let row =
                RecordBatch::try_new_with_options(self.input_schema.clone(), columns, &options)?;
            ScalarValue::try_from_array(&self.expr.evaluate(&row)?.into_array(1)?, 0)
        };
        evaluate().map_err(convert_error)
    }
}

/// Returns a value whose own equality and order are those that the dialect gives `value`.
pub fn compute_comparison_key(value: &ScalarValue) -> Result<ScalarValue> {
    let normalize = |float: f64| if float.is_nan() { f64::NAN } else { float + 0.0 };
    let compute = || match *value {
        ScalarValue::Float32(float) => Ok(float.map(|it| normalize(it.into())).into()),
        ScalarValue::Float64(float) => Ok(float.map(normalize).into()),
        _ => match extract_key(lit(value.clone()), &value.data_type())? {
            Expr::Literal(key, _) => Ok(key),
            key => {
                let key = get_shared_state().create_physical_expr(key, &DFSchema::empty())?;
                let options = RecordBatchOptions::new().with_row_count(Some(1));
                let row =
                    RecordBatch::try_new_with_options(Schema::empty().into(), vec![], &options)?;
                ScalarValue::try_from_array(&key.evaluate(&row)?.into_array(1)?, 0)
            }
        },
    };
    compute().map_err(convert_error)
}

/// Converts text to values, as a session converts its string literals.
#[derive(Debug)]
pub struct LiteralParser(Arc<Binder>);

impl LiteralParser {
    /// Creates a parser that reads local times in the time zone of `session`.
    pub fn new(session: &Session) -> Result<Self> {
        Binder::for_values(session, &[]).map(Self).map_err(convert_error)
    }

    /// Returns the value of `data_type` that `text` denotes.
    pub fn parse_value(&self, text: &str, data_type: &DataType) -> Result<ScalarValue> {
        self.0.parse_value(text, data_type).map_err(convert_error)
    }

    /// Passes each element of a one-dimensional array such as `{a,"b c",NULL}` to `visit`.
    pub fn split_array(text: &str, visit: impl FnMut(Option<String>)) -> Result<()> {
        text::visit_array(text, visit).map_err(convert_error)
    }
}
