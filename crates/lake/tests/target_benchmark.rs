//! The target benchmark's queries. Its Python tests check its lake and its answers.

use std::collections::HashMap;
use std::time::Duration;

use shoal_lake::{
    Benchmark, DrilldownSession, Lake, LakeSpec, MixedWorkload, PageSet, PortalWorkload,
    TemplateSet,
};

fn create_spec() -> LakeSpec {
    let benchmark = Benchmark::Mixed;
    LakeSpec { benchmark, shipment_rows: 5000, days: 14, files_per_day: 2, ..LakeSpec::default() }
}

#[test]
fn both_portals_have_four_to_six_panels_a_page_and_a_quarter_of_lookups() {
    let directory = tempfile::tempdir().unwrap();
    let lake = Lake::generate(&create_spec(), directory.path(), "s3://lake").unwrap();
    for text in
        [include_str!("../templates/portal.toml"), include_str!("../templates/second-portal.toml")]
    {
        let portal = PortalWorkload::new(&lake, PageSet::parse_toml(text).unwrap()).unwrap();
        let pages =
            Vec::from_iter((0..4000).map(|seed| portal.generate_page(seed, Duration::ZERO)));
        assert!(pages.iter().all(|page| (4..=6).contains(&page.len())));
        let queries = pages.concat();
        let lookup_count = queries.iter().filter(|it| it.template.contains("lookup")).count();
        assert!((100 * lookup_count / queries.len()).abs_diff(25) <= 2);
    }
}

#[test]
fn invalid_pages_are_refused_with_the_cause() {
    let text =
        "parameters = {}\n[[page]]\nweight = 1\n[[page.panel]]\nname = 'a'\nsql = '{shipper_id}'";
    PageSet::parse_toml(text).unwrap();
    for (valid, invalid, expected) in [
        ("{shipper_id}", "{start}", "start in panel a is invalid"),
        ("weight = 1", "weight = 0", "nonzero"),
        ("name =", "ranges = ['1d']\nname =", "panel a has ranges"),
    ] {
        let error = PageSet::parse_toml(&text.replace(valid, invalid)).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

#[test]
fn a_session_changes_one_thing_at_a_time_and_one_change_in_five_goes_to_history() {
    let text = r#"
        parameters.low = { decimal = { min = 0, max = 5000 } }
        parameters.high = { decimal = { min = 0, max = 5000 } }
        [[template]]
        name = "total"
        ranges = ["6h", "2d"]
        groupings = { mode = ["status"] }
        sql = "{low}|{high}|mode|{start} {end}"
    "#;
    let panels = TemplateSet::parse_toml(text).unwrap();
    let workload = MixedWorkload::new(&create_spec(), panels, 1).unwrap();
    let mut counts = HashMap::<&str, usize>::new();
    for index in 0..500 {
        let mut session = DrilldownSession::new(&workload, index, index as u64, Duration::ZERO);
        let mut previous_sql = session.generate_query(&workload, Duration::ZERO).sql;
        while !session.is_finished() {
            let sql = session.generate_query(&workload, Duration::ZERO).sql;
            let range_kind = if sql.ends_with("2026-06-30 12:00:00") { "range" } else { "history" };
            let parts = sql.split('|').zip(previous_sql.split('|'));
            let changes = parts.zip(["filter", "filter", "grouping", range_kind]);
            let changes = Vec::from_iter(changes.filter(|((new, old), _)| new != old));
            assert_eq!(changes.len(), 1, "{previous_sql} is followed by {sql}");
            *counts.entry(changes[0].1).or_default() += 1;
            previous_sql = sql;
        }
    }
    assert_eq!(counts.len(), 4);
    assert!((100 * counts["history"] / counts.values().sum::<usize>()).abs_diff(20) <= 2);
}
