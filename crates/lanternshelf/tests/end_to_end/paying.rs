//! What the commands say that paid work will cost, and what it then costs.

use std::fs;

use crate::support::Net;

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn the_cost_is_said_first_and_a_post_that_cannot_be_afforded_spends_nothing() {
    let net = Net::up("--servers 12 --capacity 32MiB");
    let (pass, home) = (net.fresh_path(), net.newcomer("home"));
    net.testnet("pass --allowance 4MiB").flag("--output", &pass).ok();
    home.write("memo", "twelve bytes");
    let dry_run = || home.run("publish --dry-run").arg(home.at("memo"));
    assert!(dry_run().ok().contains("Cost: 0.5 MiB of the allowance."));
    home.start("--lane newsroom").flag("--pass", &pass).ok();
    assert!(dry_run().ok().contains("Cost: 0.5 MiB of the allowance, which leaves 3.5 MiB."));
    assert_eq!(dry_run().json()["cost"]["leaves_bytes"], 7 << 19);
    let pass_id = home.status()["allowance"]["pass_id"].as_str().unwrap().to_owned();
    assert!(home.run("publish --dry-run").arg(net.file(5 << 20)).ok().contains(&pass_id));
    // Its compressed size is what counts.
    fs::write(home.at("zeros"), vec![0; 20 << 20]).unwrap();
    assert_eq!(
        home.run("publish --dry-run").arg(home.at("zeros")).json()["cost"]["bytes"],
        1 << 19
    );

    let (key, feed) = (home.publish(home.at("memo")), home.at("feed"));
    crate::support::program("feed create --name Lantern").flag("--output", &feed).ok();
    let post = |more: &str| {
        home.run(&format!("feed post --title Story {more}")).flag("--feed", &feed).input(&key)
    };
    post("--copies 10").fails_with(&["12.0 MiB", "3.5 MiB", &pass_id]);
    let said = post("--copies 3 --dry-run").ok();
    assert!(["Lantern", "memo", "Cost: 3.5 MiB"].iter().all(|it| said.contains(it)), "{said}");
    assert_eq!(post("--copies 3").ok().trim(), "1");
    assert_eq!(home.status()["allowance"]["left_bytes"], 0);
    assert!(!home.path.join("saved-progress").exists());
}
