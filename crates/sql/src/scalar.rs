//! One scalar expression or literal of the dialect, outside any query.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::record_batch::{RecordBatch, RecordBatchOptions};
use datafusion::common::{DFSchema, Result as DataFusionResult, ScalarValue};
use datafusion::logical_expr::Expr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::PhysicalExpr;
use datafusion::sql::sqlparser::ast;
use shoal_core::Result;

use crate::bind::Binder;
use crate::context::get_shared_state;
use crate::tables::TableSources;
use crate::types::keys::extract_key;
use crate::types::{Bound, Typer};
use crate::{Session, convert_error};
use shoal_functions::text;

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
        expr: ast::Expr,
        columns: Vec<Field>,
        parameters: &[ScalarValue],
    ) -> Result<Self> {
        let compile = || -> DataFusionResult<Self> {
            let no_tables = TableSources::default();
            let mut typer = Typer::for_values(session, parameters)?;
            typer.is_in_catalog_query = true;
            let expr = Binder::new(typer, &no_tables).bind_row_expr(&expr, &columns)?.expr;
            Self::from_expr(expr, columns)
        };
        compile().map_err(convert_error)
    }

    fn from_expr(expr: Expr, columns: Vec<Field>) -> DataFusionResult<Self> {
        let input_schema = Arc::new(Schema::new(columns));
        let schema = Arc::new(DFSchema::try_from(input_schema.clone())?);
        let expr = shoal_functions::simplify::coerce_and_simplify(expr, &schema)?;
        let expr = get_shared_state().create_physical_expr(expr, &schema)?;
        Ok(Self { data_type: expr.data_type(&input_schema)?, expr, input_schema })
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
        _ => match extract_key(Bound::from_value(value.clone()))?.expr {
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

/// Converts a column of text, as a cast does.
#[derive(Debug)]
pub struct TextConverter(ScalarExpression);

impl TextConverter {
    /// Creates a converter to `data_type`, which must not be nested.
    pub fn new(session: &Session, data_type: &DataType) -> Result<Self> {
        let compile = || {
            let text = Bound::new(datafusion::logical_expr::ident("text"), DataType::Utf8View);
            let expr = Typer::for_values(session, &[])?.convert(text, data_type)?;
            ScalarExpression::from_expr(expr, vec![Field::new("text", DataType::Utf8View, true)])
        };
        compile().map(Self).map_err(convert_error)
    }

    /// Returns the values that the string views of `texts` denote.
    pub fn convert_column(&self, texts: ArrayRef) -> Result<ArrayRef> {
        let convert = || {
            let rows = RecordBatch::try_new(self.0.input_schema.clone(), vec![texts])?;
            self.0.expr.evaluate(&rows)?.into_array(rows.num_rows())
        };
        convert().map_err(convert_error)
    }
}

/// Converts text to values, as a session converts its string literals.
#[derive(Debug)]
pub struct LiteralParser(Typer);

impl LiteralParser {
    /// Creates a parser that reads local times in the time zone of `session`.
    pub fn new(session: &Session) -> Result<Self> {
        Typer::for_values(session, &[]).map(Self).map_err(convert_error)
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
