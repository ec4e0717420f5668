//! Unique internal names for struct fields whose SQL names repeat.

use std::collections::HashSet;

/// A control character that separates a name from the number that makes it unique.
pub const NAME_TERMINATOR: &str = "\x1F";

/// Returns the name that clients see for the field of a struct that the plan calls `name`.
pub fn get_field_name(name: &str) -> &str {
    name.split_once(NAME_TERMINATOR).map_or(name, |(name, _)| name)
}

/// Numbers each of `names` that repeats an earlier one, so that [`get_field_name`] restores it.
/// Returns whether there is one.
pub fn make_names_unique(names: &mut [String]) -> bool {
    let mut used_names = HashSet::new();
    let mut has_repetition = false;
    for (index, name) in names.iter_mut().enumerate() {
        while !used_names.insert(name.clone()) {
            *name = format!("{name}{NAME_TERMINATOR}:{index}");
            has_repetition = true;
        }
    }
    has_repetition
}
