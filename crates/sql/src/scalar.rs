//! One scalar expression or literal of the dialect, outside any query.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::record_batch::{RecordBatch, RecordBatchOptions};
use datafusion::common::{DFSchema, Result as DataFusionResult, ScalarValue};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_plan::PhysicalExpr;
use datafusion::sql::planner::{PlannerContext, SqlToRel};
use datafusion::sql::sqlparser::ast;
use shoal_core::Result;

use crate::binder::Binder;
use crate::context::get_shared_state;
use crate::kernels::text;
use crate::provider::QueryContext;
use crate::syntax::{check_calls, normalize_tree};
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
        normalize_tree(&mut expr)?;
        let compile = || -> DataFusionResult<Self> {
            let (state, no_tables) = (get_shared_state(), TableSources::default());
            let context =
                QueryContext::new(state, &no_tables, &Binder::for_values(session, parameters)?);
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

    /// Returns the elements of a one-dimensional array such as `{a,"b c",NULL}`.
    pub fn split_array(text: &str) -> Result<Vec<Option<String>>> {
        text::parse_array(text).map_err(convert_error)
    }
}
