//! A lookbehind at the start of a pattern and a lookahead at its end, which are matched as parts of it.

/// What a match has beyond the text that it consumes.
#[derive(Clone, Copy, Default)]
pub(super) struct Lookarounds {
    /// The length of the lookbehind.
    pub(super) leading_bytes: usize,
    /// Whether the last group marks the start of the lookahead.
    pub(super) has_end_marker: bool,
}

/// Returns `pattern` with groups in place of those lookarounds. Any other stays, and is refused later.
pub(super) fn inline_lookarounds(pattern: String) -> (String, Lookarounds) {
    let (mut groups, mut starts, mut class_depth) = (Vec::new(), Vec::new(), 0_usize);
    let mut characters = pattern.char_indices();
    while let Some((index, character)) = characters.next() {
        match character {
            '\\' => drop(characters.next()),
            '[' => class_depth += 1,
            ']' => class_depth = class_depth.saturating_sub(1),
            '(' if class_depth == 0 => starts.push(index),
            ')' if class_depth == 0 => groups.extend(starts.pop().map(|start| start..index + 1)),
            '|' if class_depth == 0 && starts.is_empty() => {
                return (pattern, Lookarounds::default());
            }
            _ => {}
        }
    }
    let (mut inlined, mut lookarounds) = (pattern.clone(), Lookarounds::default());
    let lookahead = groups
        .last()
        .filter(|it| it.end == pattern.len() && pattern[it.start..].starts_with("(?="));
    if let Some(lookahead) = lookahead.filter(|it| !pattern[it.start..].contains("(?<")) {
        // The marker must be the last group that captures.
        let mut inner_starts: Vec<_> = groups
            .iter()
            .map(|it| it.start + 1)
            .filter(|it| *it > lookahead.start && !pattern[*it..].starts_with('?'))
            .collect();
        inner_starts.sort_unstable();
        inner_starts.into_iter().rev().for_each(|start| inlined.insert_str(start, "?:"));
        inlined.replace_range(lookahead.start..lookahead.start + "(?=".len(), "()(?:");
        lookarounds.has_end_marker = true;
    }
    if let Some(lookbehind) = groups.iter().find(|it| it.start == 0)
        && let Some(body) = pattern[..lookbehind.end - 1].strip_prefix("(?<=")
        && !pattern[lookbehind.end..].starts_with(['*', '+', '?', '{'])
        && let Ok(tree) = regex_syntax::parse(body)
        && let Some(length) = tree
            .properties()
            .minimum_len()
            .filter(|it| Some(*it) == tree.properties().maximum_len())
    {
        inlined.replace_range(.."(?<=".len(), "(?:");
        lookarounds.leading_bytes = length;
    }
    (inlined, lookarounds)
}
