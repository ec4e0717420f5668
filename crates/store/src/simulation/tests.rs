use super::*;

const SAMPLE_COUNT: u32 = 200_000;

fn create_simulator(profile: Profile, seed: u64) -> Simulator {
    let simulator = Simulator::new(seed);
    simulator.set_profile(profile).unwrap();
    simulator
}

/// Plans `SAMPLE_COUNT` requests for distinct keys, which arrive at `requests_per_second`.
fn plan_requests(
    simulator: &Simulator,
    operation: Operation,
    is_conditional_write: bool,
    requests_per_second: u32,
) -> Vec<Plan> {
    let start = Instant::now();
    let plan_request = |index: u32| {
        let key = &format!("day/{index}");
        let request = RequestSummary { operation, bucket: "lake", key, is_conditional_write };
        let now = start + Duration::from_secs(index.into()) / requests_per_second;
        simulator.plan_request(&request, 0, now)
    };
    (0..SAMPLE_COUNT).map(plan_request).collect()
}

fn count_faults(plans: &[Plan], fault: Fault) -> usize {
    plans.iter().filter(|plan| plan.fault == Some(fault)).count()
}

#[test]
fn latency_quantiles_match_the_profiles() {
    for (profile, operation, expected_ms) in [
        (Profile::S3, Operation::GetObject, [27.0, 75.0, 115.0, 184.0]),
        (Profile::S3, Operation::PutObject, [65.0, 106.0, 131.0, 164.0]),
        (Profile::S3_STRICT, Operation::ListObjects, [108.0, 300.0, 460.0, 736.0]),
        (Profile::EXPRESS, Operation::GetObject, [5.0, 5.4, 5.6, 5.8]),
        (Profile::EXPRESS, Operation::PutObject, [15.0, 16.8, 17.7, 18.6]),
        (Profile::INSTANT, Operation::PutObject, [0.0; 4]),
    ] {
        let mut plans = plan_requests(&create_simulator(profile, 1), operation, false, 1000);
        plans.sort_by_key(|plan| plan.reply_after);
        for (quantile, expected_ms) in [0.5, 0.95, 0.99, 0.999].into_iter().zip(expected_ms) {
            let plan = plans[(f64::from(SAMPLE_COUNT) * quantile) as usize];
            let actual_ms = plan.reply_after.as_secs_f64() * 1e3;
            assert!(
                (actual_ms - expected_ms).abs() <= expected_ms * 0.06,
                "{operation:?}, quantile {quantile}: {actual_ms} ms, expected {expected_ms} ms"
            );
        }
    }
}

#[test]
fn one_request_in_ten_thousand_stalls_for_one_to_ten_seconds() {
    let profile = Profile { read_median_ms: 0.0, ..Profile::S3 };
    let mut plans = plan_requests(&create_simulator(profile, 1), Operation::GetObject, false, 1000);
    plans.retain(|plan| !plan.reply_after.is_zero());
    assert!((8..=35).contains(&plans.len()), "{} stalls", plans.len());
    assert!(plans.iter().all(|plan| (1.0..=10.0).contains(&plan.reply_after.as_secs_f64())));
}

#[test]
fn each_fault_affects_one_eligible_request_in_a_thousand() {
    use Fault::*;
    for (operation, is_conditional, eligible_faults) in [
        (Operation::HeadObject, false, &[InternalError][..]),
        (Operation::GetObject, false, &[InternalError, TruncatedBody]),
        (Operation::PutObject, false, &[InternalError, LostReply]),
        (Operation::PutObject, true, &[InternalError, LostReply, Conflict, LateWrite]),
    ] {
        let plans =
            plan_requests(&create_simulator(Profile::S3, 2), operation, is_conditional, 1000);
        for fault in [SlowDown, InternalError, TruncatedBody, Conflict, LostReply, LateWrite] {
            let expected = if eligible_faults.contains(&fault) { 150..=250 } else { 0..=0 };
            let count = count_faults(&plans, fault);
            assert!(expected.contains(&count), "{operation:?}: {count} of {fault:?}");
        }
    }
}

#[test]
fn partitions_admit_their_rate_and_one_burst() {
    // The requests span 4 s, and the burst adds 1 s.
    for (profile, operation, expected_count) in [
        (Profile::S3_COLD, Operation::GetObject, 5 * 5_500),
        (Profile::S3_COLD, Operation::PutObject, 5 * 3_500),
        (Profile::S3_STRICT, Operation::GetObject, 5 * 5_500),
        (Profile::S3, Operation::GetObject, 5 * 27_500),
    ] {
        let plans = plan_requests(&create_simulator(profile, 1), operation, false, 50_000);
        let admitted_count = plans.len() - count_faults(&plans, Fault::SlowDown);
        assert!(admitted_count.abs_diff(expected_count) < 50, "{admitted_count} admitted");
    }
}

#[test]
fn seed_determines_the_plans() {
    let plan_with_seed = |seed| {
        plan_requests(&create_simulator(Profile::S3, seed), Operation::PutObject, true, 1000)
    };
    let plans = plan_with_seed(1);
    assert!(plans == plan_with_seed(1));
    assert!(plans != plan_with_seed(2));
}

#[test]
fn a_full_page_of_a_listing_takes_82_ms_on_average() {
    let simulator = create_simulator(Profile { stall_probability: 0.0, ..Profile::S3 }, 1);
    let plans = plan_requests(&simulator, Operation::ListObjects, false, 1000).into_iter();
    let total: Duration = plans.map(|it| it.reply_after + 1000 * it.time_per_listed_key).sum();
    assert_eq!(((total / SAMPLE_COUNT).as_secs_f64() * 1e3).round(), 82.0);
}

#[test]
fn a_brownout_multiplies_durations_and_fails_a_share_of_requests() {
    let profile = Profile { duration_factor: 3.0, unavailable_probability: 0.05, ..Profile::S3 };
    let mut plans = plan_requests(&create_simulator(profile, 1), Operation::GetObject, false, 1000);
    assert!(count_faults(&plans, Fault::Unavailable).abs_diff(plans.len() / 20) < 500);
    plans.sort_by_key(|plan| plan.reply_after);
    let median = plans[plans.len() / 2];
    assert!(median.reply_after.as_millis().abs_diff(81) <= 1);
    assert_eq!(median.bytes_per_second, Some(80e6 / 3.0));
}
