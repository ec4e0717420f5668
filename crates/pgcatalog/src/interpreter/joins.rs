//! Orders and runs the joins of one `SELECT`.
//!
//! Each condition is applied as soon as its tables are joined, and each equality is a hash lookup.
//! Loading the columns of lake tables is a step of its own, after every join that could rule a
//! table out. That is why `\d shipments` reads the schema of one table.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::mem;

use itertools::Itertools;
use shoal_core::Result;

use super::scope::SlotSet;
use super::{Evaluator, Expression, ExpressionKind, Frame, Rows, evaluate_all};
use crate::context::Context;
use crate::tables::ColumnTable;
use crate::value::{Row, Value};

/// A combination of rows that has passed the joins so far.
#[derive(Clone)]
pub(super) struct Tuple {
    pub(super) slots: Vec<Option<Row>>,
    /// The index of the tuple that it extends, among the inputs of the innermost outer join.
    origin: usize,
}

impl Tuple {
    pub(super) fn new(slot_count: usize) -> Self {
        Self { slots: vec![None; slot_count], origin: 0 }
    }
}

/// Inputs that may be joined in any order that satisfies their dependencies.
#[derive(Default)]
pub(super) struct Block {
    pub(super) inputs: Vec<Input>,
    pub(super) conditions: Vec<Condition>,
}

pub(super) enum Input {
    Source {
        slot: usize,
        required_slots: SlotSet,
        source: Source,
    },
    /// The nullable side of an outer join, with the join's conditions.
    Outer(Block),
}

pub(super) enum Source {
    /// A table that never has rows.
    Empty,
    /// Rows that are the same for every tuple.
    Fixed(Evaluator<Rows>),
    Lateral(Evaluator<Rows>),
    /// The columns of the table whose OID is the last value of the row in `table_slot`.
    Columns {
        table: ColumnTable,
        table_slot: usize,
    },
}

pub(super) struct Condition {
    pub(super) predicate: Expression,
    pub(super) slots: SlotSet,
    /// The two sides of an equality, or none.
    pub(super) sides: Vec<Operand>,
}

#[derive(Clone)]
pub(super) struct Operand {
    pub(super) expression: Expression,
    pub(super) slots: SlotSet,
    /// Whether it is a column of the current `SELECT`, so that a table can be indexed by it.
    pub(super) is_column: bool,
}

impl Condition {
    /// Returns a column in `slot`, and the operand over `bound_slots` that it must equal.
    fn find_key(&self, slot: usize, bound_slots: SlotSet) -> Option<(&Operand, &Operand)> {
        self.sides.iter().zip(self.sides.iter().rev()).find(|(column, probe)| {
            column.is_column && column.slots == 1 << slot && probe.slots & !bound_slots == 0
        })
    }
}

impl Input {
    fn get_provided_slots(&self) -> SlotSet {
        match self {
            Self::Source { slot, .. } => 1 << slot,
            Self::Outer(block) => {
                block.inputs.iter().fold(0, |set, it| set | it.get_provided_slots())
            }
        }
    }

    fn get_required_slots(&self) -> SlotSet {
        match self {
            Self::Source { required_slots, .. } => *required_slots,
            Self::Outer(block) => {
                let inputs = block.inputs.iter().map(Self::get_required_slots);
                let slots = inputs.chain(block.conditions.iter().map(|it| it.slots));
                slots.fold(0, |set, slots| set | slots) & !self.get_provided_slots()
            }
        }
    }

    /// The input with the lowest rank is joined next.
    fn compute_rank(&self, conditions: &[Condition], bound_slots: SlotSet) -> u8 {
        match self {
            _ if self.get_required_slots() & !bound_slots != 0 => u8::MAX,
            Self::Source { source: Source::Empty, .. } => 0,
            Self::Source { source: Source::Fixed(_), slot, .. } => {
                let keys = conditions.iter().filter_map(|it| it.find_key(*slot, bound_slots));
                keys.map(|(_, probe)| if probe.slots == 0 { 2 } else { 1 }).min().unwrap_or(4)
            }
            Self::Source { .. } => 3,
            Self::Outer(_) => 5,
        }
    }
}

pub(super) struct JoinPlan {
    level: usize,
    /// The conditions that need none of the steps.
    filters: Vec<Expression>,
    steps: Vec<Step>,
}

struct Step {
    operation: Operation,
    filters: Vec<Expression>,
}

enum Operation {
    Join { slot: usize, source: Source, index: Index },
    OuterJoin(JoinPlan),
}

/// The rows of a fixed source by their values of `columns`. With no columns it has one entry.
#[derive(Default)]
struct Index {
    columns: Vec<Expression>,
    probes: Vec<Expression>,
    entries: OnceCell<HashMap<Vec<Value>, Rows>>,
}

impl JoinPlan {
    pub(super) fn new(mut block: Block, level: usize, mut bound_slots: SlotSet) -> Self {
        let take_filters = |conditions: &mut Vec<Condition>, bound_slots: SlotSet| {
            let ready = conditions.extract_if(.., |it| it.slots & !bound_slots == 0);
            ready.map(|condition| condition.predicate).collect_vec()
        };
        let filters = take_filters(&mut block.conditions, bound_slots);
        let mut steps = Vec::new();
        while let Some(next) = block
            .inputs
            .iter()
            .position_min_by_key(|it| it.compute_rank(&block.conditions, bound_slots))
        {
            let input = block.inputs.remove(next);
            let provided_slots = input.get_provided_slots();
            let operation = match input {
                Input::Outer(inner) => Operation::OuterJoin(Self::new(inner, level, bound_slots)),
                Input::Source { slot, mut source, .. } => {
                    let keys =
                        block.conditions.iter().filter_map(|it| it.find_key(slot, bound_slots));
                    let keys = keys.map(|(a, b)| (a.expression.clone(), b.expression.clone()));
                    let (columns, probes): (Vec<_>, Vec<_>) = keys.unzip();
                    // Drivers ask for the comments of tables in this way, which needs no schema.
                    if let Source::Columns { table, .. } = &source
                        && columns.iter().zip(&probes).any(|(column, probe)| {
                            matches!(&column.kind, ExpressionKind::Column(it) if table.is_number_column(it.index))
                                && matches!(probe.kind, ExpressionKind::Constant(Value::Integer(0)))
                        })
                    {
                        source = Source::Empty;
                    }
                    Operation::Join {
                        slot,
                        source,
                        index: Index { columns, probes, ..Index::default() },
                    }
                }
            };
            bound_slots |= provided_slots;
            steps.push(Step {
                operation,
                filters: take_filters(&mut block.conditions, bound_slots),
            });
        }
        Self { level, filters, steps }
    }

    /// Extends each of `inputs` with its matches. The result is in the order of `inputs`.
    pub(super) fn join_tuples(
        &self,
        context: &Context,
        parent: &Frame,
        inputs: Vec<Tuple>,
    ) -> Result<Vec<Tuple>> {
        let run = |filters| Run { context, parent, level: self.level, filters, output: Vec::new() };
        let mut current = run(&self.filters);
        inputs.iter().try_for_each(|tuple| current.emit_tuple(tuple))?;
        for step in &self.steps {
            let tuples = mem::replace(&mut current, run(&step.filters)).output;
            match &step.operation {
                Operation::Join { slot, source, index } => {
                    current.join(tuples, *slot, source, index)?
                }
                Operation::OuterJoin(plan) => current.join_outer(tuples, plan)?,
            }
        }
        Ok(current.output)
    }
}

/// One execution of one step.
struct Run<'a> {
    context: &'a Context,
    parent: &'a Frame<'a>,
    level: usize,
    filters: &'a [Expression],
    output: Vec<Tuple>,
}

impl Run<'_> {
    fn emit_tuple(&mut self, tuple: &Tuple) -> Result<()> {
        self.context.charge_bytes(size_of::<Tuple>())?;
        let frame = self.parent.create_child(self.level, &tuple.slots);
        for filter in self.filters {
            if !filter.is_true(&frame)? {
                return Ok(());
            }
        }
        self.context.charge_bytes(size_of_val(&tuple.slots[..]))?;
        self.output.push(tuple.clone());
        Ok(())
    }

    fn join(
        &mut self,
        tuples: Vec<Tuple>,
        slot: usize,
        source: &Source,
        index: &Index,
    ) -> Result<()> {
        let get_table_oid =
            |tuple: &Tuple, slot: usize| tuple.slots[slot].as_ref()?.last()?.as_integer();
        if let Source::Columns { table_slot, .. } = source {
            self.context
                .load_schemas(tuples.iter().filter_map(|it| get_table_oid(it, *table_slot)))?;
        }
        for mut tuple in tuples {
            let frame = self.parent.create_child(self.level, &tuple.slots);
            let rows = match source {
                Source::Empty => None,
                Source::Lateral(produce_rows) => Some(produce_rows(&frame)?),
                Source::Columns { table, table_slot } => get_table_oid(&tuple, *table_slot)
                    .map(|oid| table.list_columns(self.context, oid).map(Rows::new))
                    .transpose()?,
                Source::Fixed(produce_rows) => {
                    if index.entries.get().is_none() {
                        let entries =
                            self.build_index(&produce_rows(&frame)?, slot, &index.columns)?;
                        index.entries.get_or_init(|| entries);
                    }
                    let key = evaluate_all(&index.probes, &frame)?;
                    index.entries.get().and_then(|entries| entries.get(&key)).cloned()
                }
            };
            for row in rows.iter().flat_map(|rows| rows.iter()) {
                tuple.slots[slot] = Some(row.clone());
                self.emit_tuple(&tuple)?;
            }
        }
        Ok(())
    }

    fn build_index(
        &self,
        rows: &[Row],
        slot: usize,
        columns: &[Expression],
    ) -> Result<HashMap<Vec<Value>, Rows>> {
        let mut slots = vec![None; slot + 1];
        let mut entries = HashMap::<_, Rows>::new();
        for row in rows {
            slots[slot] = Some(row.clone());
            let key = evaluate_all(columns, &self.parent.create_child(self.level, &slots))?;
            Rows::make_mut(entries.entry(key).or_default()).push(row.clone());
        }
        Ok(entries)
    }

    fn join_outer(&mut self, tuples: Vec<Tuple>, plan: &JoinPlan) -> Result<()> {
        let numbered =
            tuples.iter().cloned().enumerate().map(|(origin, it)| Tuple { origin, ..it });
        let mut matches =
            plan.join_tuples(self.context, self.parent, numbered.collect())?.into_iter().peekable();
        for (index, tuple) in tuples.iter().enumerate() {
            if matches.peek().is_none_or(|next| next.origin != index) {
                self.emit_tuple(tuple)?;
            }
            while let Some(extended) = matches.next_if(|next| next.origin == index) {
                self.emit_tuple(&Tuple { origin: tuple.origin, ..extended })?;
            }
        }
        Ok(())
    }
}
