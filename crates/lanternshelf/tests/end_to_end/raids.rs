//! A raid that is aimed with `testnet holders`.

use std::{collections::BTreeSet, thread::sleep, time::Duration};

use shelf_admin::volunteer::Folder;
use shelf_format::{BlockAddress, COLUMNS, FileKey, PARITY_COLUMNS};

use crate::support::Net;

#[test]
fn a_file_comes_while_the_holders_of_nine_columns_are_frozen() {
    let net = Net::up("--servers 60 --capacity 12MiB --grace 10m");
    let (file, client) = (net.file(10_000), net.publisher("--lane desk"));
    let key = client.publish(&file);
    let printed = client.run("testnet holders").flag("--dir", net.dir()).input(&key).ok();
    let [holders, _, _]: [[[usize; 3]; COLUMNS]; 3] = serde_json::from_str(&printed).unwrap();
    let stripe = FileKey::find(&key).unwrap().root_span().stack.stripes()[0];
    for server in holders[5] {
        let mut held = Vec::new();
        Folder::new(net.server(server)).scan(|_, block| held.push(block.address)).unwrap();
        assert!(held.contains(&BlockAddress { stripe, column: 5 }));
    }
    // The column that the file is in, and then those that cost the fewest servers more.
    let (mut taken, mut others) = (BTreeSet::from(holders[0]), holders[1..].to_vec());
    for _ in 0..PARITY_COLUMNS {
        others.sort_by_key(|it| it.iter().filter(|it| taken.contains(it)).count());
        taken.extend(others.pop().unwrap());
    }
    sleep(Duration::from_secs(1));
    net.fault("pause", taken);
    net.reader("--lane desk").assert_fetches(&key, &file);
}
