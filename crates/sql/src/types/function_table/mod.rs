//! The functions and the named operators that SQL may call.
//!
//! A name that DataFusion happens to define may mean something else there, so a function is listed only
//! together with a test: `tests/sql/allow_list.rs` fails for an entry that its [`Reference`]'s files
//! never call.

/// Makes a method of [`Typer`] a [`Definition::Rule`]. It may take its arguments as an array.
macro_rules! rule {
    ($method:ident) => {
        Rule(|typer, name, arguments| typer.$method(name, super::unpack_arguments(arguments)))
    };
}

mod extensions;
mod postgres;
mod trino;

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::LazyLock;

use datafusion::common::Result;
use itertools::Itertools;

use super::{AggregateCall, Bound, Typer};

/// One overload.
pub(crate) struct Function {
    /// Its names, separated by spaces. Only a definition in SQL can call a name that starts with `$`.
    names: &'static str,
    /// The types of its parameters, separated by commas. `t?` is optional, `t=x` has the default `x`, and
    /// `t...` repeats. An argument is converted to a concrete type such as `int4` or `text[]`, and keeps its
    /// own for one of these:
    ///
    /// - `int`, `number`, `datetime`: any integer, any number, and a date or either timestamp.
    /// - `float`: either float, but no untyped value.
    /// - `printable`: text, or a number, a date or a time, which the function gets as text.
    /// - `array`, `element`: arrays and values that are converted to one element type.
    /// - `json`: any type that has a JSON text, which is what the function gets.
    /// - `any`: any type. `value` is the same without the conversion to the type's usual Arrow type.
    pub(super) parameters: &'static str,
    pub(crate) definition: Definition,
}

/// The kind of a function, and how its result and the type of that are derived.
#[derive(Clone, Copy)]
pub(crate) enum Definition {
    /// DataFusion's scalar function of the first name.
    Builtin,
    /// A kernel and the type of its result.
    Kernel(shoal_functions::Kernel, &'static str),
    /// A kernel that gets the session's time zone as one more argument.
    ZonedKernel(shoal_functions::Kernel, &'static str),
    /// A rule, which gets the first name and the arguments.
    Rule(fn(&Typer, &str, Vec<Bound>) -> Result<Bound>),
    /// The rule of the first name for `numeric`, which decides itself whether it applies.
    Numeric,
    /// An expression of the arguments `x1`, `x2` and so on.
    Sql(&'static str),
    /// Such an expression that has another value at each evaluation.
    Volatile(&'static str),
    /// The name of each column of a set-returning function, and an expression for the array of its values.
    /// A column without a name is named after the function's alias.
    Rows(&'static [(&'static str, &'static str)]),
    /// An aggregate whose result does not depend on the order of the rows. It may have `OVER`.
    Aggregate(AggregateRule),
    /// An aggregate whose result does.
    OrderedAggregate(AggregateRule),
    /// An aggregate with `WITHIN GROUP`.
    OrderedSet(AggregateRule),
    /// DataFusion's window function of the first name.
    Window,
}

type AggregateRule = fn(&Typer, AggregateCall) -> Result<Bound>;

/// What defines the meaning of a function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reference {
    /// PostgreSQL 18, which gave the results in `tests/sql`.
    PostgreSql,
    /// Trino 434, which gave the results in `tests/sql/trino`.
    Trino,
    /// `docs/functions.md`, which the results in `tests/sql/extensions` follow.
    Manual,
}

impl Reference {
    fn get_functions(self) -> &'static [Function] {
        match self {
            Self::PostgreSql => postgres::FUNCTIONS,
            Self::Trino => trino::FUNCTIONS,
            Self::Manual => extensions::FUNCTIONS,
        }
    }

    /// Yields the name of each overload that a statement can call, and a test of its argument count.
    pub fn list_functions(self) -> impl Iterator<Item = (&'static str, impl Fn(usize) -> bool)> {
        self.get_functions().iter().flat_map(|function| {
            let names =
                function.names.split(' ').filter(|name| name.starts_with(char::is_alphabetic));
            names.map(move |name| (name, move |count| function.list_parameters(count).is_some()))
        })
    }
}

impl Function {
    /// Returns the name by which the definition knows the function.
    pub(crate) fn get_name(&self) -> &'static str {
        self.names.split(' ').next().unwrap_or_default().trim_start_matches('$')
    }
}

/// Returns the overloads of the function or the operator `name`, in the order of their priority.
pub(crate) fn list_overloads(name: &str) -> &'static [&'static Function] {
    static OVERLOADS: LazyLock<HashMap<&str, Vec<&Function>>> = LazyLock::new(|| {
        let references = [Reference::PostgreSql, Reference::Trino, Reference::Manual];
        let functions = references.into_iter().flat_map(Reference::get_functions);
        functions.flat_map(|it| it.names.split(' ').map(move |name| (name, it))).into_group_map()
    });
    OVERLOADS.get(name).map_or(&[], Vec::as_slice)
}

const fn define(names: &'static str, parameters: &'static str, definition: Definition) -> Function {
    Function { names, parameters, definition }
}

pub(super) fn unpack_arguments<T: TryFrom<Vec<Bound>, Error: Debug>>(arguments: Vec<Bound>) -> T {
    T::try_from(arguments).expect("a rule takes as many arguments as its entry has parameters")
}
