//! Runs a query over the system tables, one row at a time.
//!
//! Clients' catalog queries are small, but full of constructs that DataFusion cannot decorrelate:
//! subqueries in `CASE`, lateral functions, references to a query two levels up. So this module
//! interprets their relational part, and compiles it to closures. Every scalar operator or function
//! that involves no catalog type is still the dialect's ([`dialect`]).

mod aggregates;
mod casts;
mod dialect;
mod expressions;
mod from;
mod functions;
mod generators;
mod joins;
mod queries;
mod scope;
mod select;

use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow::record_batch::{RecordBatch, RecordBatchOptions};
use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{JSONB_PARAMETER_TYPE, convert_error};

use self::dialect::Delegation;
use self::queries::CommonTable;
use self::scope::{Reference, Scope};
use crate::context::Context;
use crate::memory::check_limits;
use crate::value::{Column, Row, SqlType, Value, create_array};

type Rows = Rc<Vec<Row>>;
type Evaluator<T> = Rc<dyn Fn(&Frame) -> Result<T>>;

/// The current row of one `SELECT`, and of those that enclose it.
#[derive(Clone, Copy)]
struct Frame<'a> {
    /// The nesting level of the `SELECT`, from 0.
    level: usize,
    /// A row of each table, aggregate or other source of the `SELECT`. `None` is a row of NULLs.
    slots: &'a [Option<Row>],
    parent: Option<&'a Frame<'a>>,
}

impl<'a> Frame<'a> {
    /// The frame outside the outermost query, and the frame of constants.
    const ROOT: Frame<'static> = Frame { level: usize::MAX, slots: &[], parent: None };

    fn create_child(&'a self, level: usize, slots: &'a [Option<Row>]) -> Self {
        Self { level, slots, parent: Some(self) }
    }

    fn get_value(&self, position: Position) -> Value {
        let mut frames = std::iter::successors(Some(self), |frame| frame.parent);
        let frame = frames.find(|frame| frame.level == position.level);
        let row = frame.and_then(|frame| frame.slots.get(position.slot)?.as_ref());
        row.map_or(Value::Null, |row| row[position.index].clone())
    }
}

/// Where a [`Frame`] holds a column.
#[derive(Clone, Copy, PartialEq)]
struct Position {
    level: usize,
    slot: usize,
    index: usize,
}

#[derive(Clone)]
struct Expression {
    sql_type: SqlType,
    kind: ExpressionKind,
}

#[derive(Clone)]
enum ExpressionKind {
    Constant(Value),
    /// The index of a parameter whose type is not yet inferred.
    Parameter(usize),
    Column(Position),
    Computed(Evaluator<Value>),
    Delegated(Rc<Delegation>),
}

impl Expression {
    fn from_value(sql_type: SqlType, value: impl Into<Value>) -> Self {
        Self { sql_type, kind: ExpressionKind::Constant(value.into()) }
    }

    fn from_closure(
        sql_type: SqlType,
        evaluate: impl Fn(&Frame) -> Result<Value> + 'static,
    ) -> Self {
        Self { sql_type, kind: ExpressionKind::Computed(Rc::new(evaluate)) }
    }

    /// Applies `function` to the values of `arguments`. If they are constants, it runs only once,
    /// and only when the value is needed.
    fn from_call(
        sql_type: SqlType,
        arguments: Vec<Self>,
        function: impl Fn(&[Value]) -> Result<Value> + 'static,
    ) -> Self {
        let is_constant = arguments.iter().all(|argument| argument.get_constant().is_some());
        let evaluate = Rc::new(move |frame: &Frame| function(&evaluate_all(&arguments, frame)?));
        let evaluate = if is_constant { cache_result(evaluate) } else { evaluate };
        Self { sql_type, kind: ExpressionKind::Computed(evaluate) }
    }

    /// Like [`Self::from_call`], but the result is NULL if an argument is.
    fn from_strict_call(
        sql_type: SqlType,
        arguments: Vec<Self>,
        function: impl Fn(&[Value]) -> Result<Value> + 'static,
    ) -> Self {
        Self::from_call(sql_type, arguments, move |values| {
            if values.iter().any(Value::is_null) { Ok(Value::Null) } else { function(values) }
        })
    }

    fn get_constant(&self) -> Option<&Value> {
        match &self.kind {
            ExpressionKind::Constant(value) => Some(value),
            ExpressionKind::Delegated(delegation) => delegation.result.get_constant(),
            _ => None,
        }
    }

    fn evaluate(&self, frame: &Frame) -> Result<Value> {
        match &self.kind {
            ExpressionKind::Constant(value) => Ok(value.clone()),
            ExpressionKind::Parameter(_) => Ok(Value::Null),
            ExpressionKind::Delegated(delegation) => delegation.result.evaluate(frame),
            ExpressionKind::Column(position) => Ok(frame.get_value(*position)),
            ExpressionKind::Computed(evaluate) => check_limits().and_then(|()| evaluate(frame)),
        }
    }

    fn is_true(&self, frame: &Frame) -> Result<bool> {
        Ok(self.evaluate(frame)? == Value::Boolean(true))
    }
}

fn evaluate_all(expressions: &[Expression], frame: &Frame) -> Result<Vec<Value>> {
    check_limits()?;
    expressions.iter().map(|expression| expression.evaluate(frame)).collect()
}

fn cache_result<T: Clone + 'static>(evaluate: Evaluator<T>) -> Evaluator<T> {
    let result = OnceCell::new();
    Rc::new(move |frame| result.get_or_init(|| evaluate(frame)).clone())
}

/// A compiled query, table or set-returning function.
#[derive(Clone)]
struct Relation {
    columns: Vec<Column>,
    produce_rows: Evaluator<Rows>,
}

impl Relation {
    fn new(columns: Vec<Column>, produce: impl Fn(&Frame) -> Result<Vec<Row>> + 'static) -> Self {
        Self { columns, produce_rows: Rc::new(move |frame| produce(frame).map(Rc::new)) }
    }
}

struct Compiler {
    context: Rc<Context>,
    /// One for each enclosing `SELECT`. The index is its level.
    scopes: Vec<Scope>,
    common_tables: Vec<CommonTable>,
    /// Everything that has been referred to so far, in order.
    references: Vec<Reference>,
    parameters: Vec<Expression>,
    /// The number of calls so far that have a new value in each evaluation, such as `random()`.
    volatile_call_count: usize,
}

/// A query that is ready to run.
pub(crate) struct CompiledQuery {
    relation: Relation,
    pub(crate) schema: SchemaRef,
    pub(crate) parameter_types: Vec<DataType>,
}

impl CompiledQuery {
    /// A parameter that is `None` has its type inferred.
    pub(crate) fn compile(
        context: Rc<Context>,
        query: &ast::Query,
        parameters: Vec<Option<ScalarValue>>,
    ) -> Result<Self> {
        let (scopes, common_tables, references) = Default::default();
        let mut compiler = Compiler {
            context,
            scopes,
            common_tables,
            references,
            parameters: Vec::new(),
            volatile_call_count: 0,
        };
        for (index, value) in parameters.into_iter().enumerate() {
            let parameter = match value {
                Some(value) if value.data_type() == JSONB_PARAMETER_TYPE => {
                    let text = value.cast_to(&DataType::Utf8).map_err(convert_error)?;
                    compiler.parse_jsonb(Value::from_scalar(text)?)?
                }
                Some(ScalarValue::Dictionary(_, text)) => compile_parameter((index, Some(*text)))?,
                _ => compile_parameter((index, value))?,
            };
            compiler.parameters.push(parameter);
        }
        let relation = compiler.compile_query(query)?;
        let types = relation.columns.iter().map(|column| column.sql_type.get_result_type());
        let types = types.collect_vec();
        let relation = compiler.cast_columns(relation, &types)?;
        let fields = relation.columns.iter().map(|it| it.sql_type.create_field(&it.name));
        Ok(Self {
            schema: Arc::new(Schema::new(fields.collect_vec())),
            parameter_types: (compiler.parameters.iter())
                .map(|parameter| get_parameter_type(&parameter.sql_type))
                .collect(),
            relation,
        })
    }

    pub(crate) fn run(&self) -> Result<RecordBatch> {
        let rows = (self.relation.produce_rows)(&Frame::ROOT)?;
        let columns = self.schema.fields().iter().enumerate().map(|(index, field)| {
            create_array(&rows.iter().map(|row| &row[index]).collect_vec(), field.data_type())
        });
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        RecordBatch::try_new_with_options(self.schema.clone(), columns.try_collect()?, &options)
            .map_err(|error| Error::internal(format!("invalid catalog result: {error}")))
    }
}

fn compile_parameter((index, value): (usize, Option<ScalarValue>)) -> Result<Expression> {
    let Some(value) = value else {
        return Ok(Expression {
            sql_type: SqlType::Unknown,
            kind: ExpressionKind::Parameter(index),
        });
    };
    // Text is converted as a string literal in its position would be.
    let sql_type = Some(SqlType::from_arrow(&value.data_type())).filter(|it| *it != SqlType::Text);
    Ok(Expression::from_value(sql_type.unwrap_or(SqlType::Unknown), Value::from_scalar(value)?))
}

/// [`crate::types::get_parameter_type`] reports `UInt32` as `oid`.
fn get_parameter_type(sql_type: &SqlType) -> DataType {
    match sql_type {
        SqlType::Oid => DataType::UInt32,
        SqlType::Array(element) => DataType::new_list(get_parameter_type(element), true),
        _ => sql_type.get_external_type().create_field("").data_type().clone(),
    }
}

fn create_unsupported_error(construct: impl std::fmt::Display) -> Error {
    let message = format!("a query on pg_catalog or information_schema cannot use {construct}");
    Error::new(ErrorKind::Unsupported, message)
}

fn create_invalid_query_error(message: impl Into<String>) -> Error {
    Error::new(ErrorKind::InvalidQuery, message)
}
