//! Metrics, health checks, and who may see them.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::Command,
};

use kvkeep_cluster::{Spec, spawn_tied};
use kvkeep_protocol::{Address, limits::MAX_PREFIX_BATCH};

use crate::support::*;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn metric_names(text: &str) -> BTreeSet<String> {
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    words.filter(|word| word.starts_with("kvkeep_")).map(str::to_owned).collect()
}

/// The sum of the samples that begin so.
fn sample(address: &Address, begins: &str) -> f64 {
    let (_, text) = get(address, "/metrics");
    let values = text.lines().filter(|line| line.starts_with(begins)).map(|line| line.rsplit(' ').next().unwrap());
    values.map(|value| value.parse::<f64>().unwrap()).sum()
}

/// Asks as Prometheus would, with the one file as its certificate, key and authority.
fn https(site: &Site, address: &Address, role: &str, holder: Option<&str>, path: &str) -> String {
    let file = |name| site.credentials().unwrap().join(format!("{name}.pem"));
    let mut curl = Command::new("curl");
    curl.args(["-sS", "--noproxy", "*", "--connect-to", &format!("::{address}"), "--cacert"]).arg(file("monitor"));
    if let Some(holder) = holder {
        curl.arg("--cert").arg(file(holder));
    }
    curl.arg(format!("https://{role}.kvkeep.invalid{path}"));
    Ran::from(curl.output().unwrap()).succeeds()
}

fn sources(dir: &Path) -> String {
    let read = |path: &Path| match path.is_dir() {
        true => sources(path),
        false => fs::read_to_string(path).unwrap_or_default(),
    };
    fs::read_dir(dir).unwrap().map(|entry| read(&entry.unwrap().path())).collect()
}

#[test]
fn counters_follow_what_clients_see() {
    let mut site = Site::open(spec(1, 1));
    let (master, node) = (site.cluster.masters[0].address.clone(), site.cluster.nodes[0].address.clone());
    let client = site.client("acme");
    ["kept", "damaged"].iter().for_each(|key| save(&client, key));
    assert!(holds(&client, "kept") && !holds(&client, "absent"));
    eventually("the lookups to be counted", || {
        ["hit", "absent"].map(|result| sample(&master, &format!("kvkeep_cluster_lookups_total{{result=\"{result}\"}}")))
            == [1.0; 2]
    });
    assert!(sample(&master, "kvkeep_cluster_lookup_seconds_count") >= 2.0);
    assert_eq!(sample(&master, "kvkeep_master_rebuild_seconds_count"), 1.0);
    assert_eq!(sample(&node, "kvkeep_node_read_bytes_total"), SIZE as f64);

    let object = client.locate("damaged").unwrap().unwrap().object;
    let extent = site.cluster.dump().unwrap().into_iter().find(|extent| extent.object == object).unwrap();
    let disk = fs::File::options().write(true).open(&site.cluster.nodes[0].data).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&disk, b"rot", extent.offset).unwrap();
    assert!(!holds(&client, "damaged"));
    assert!(sample(&node, "kvkeep_node_checksum_failures_total") >= 1.0);

    site.cluster.nodes[0].kill();
    eventually("a miss for a silent node", || {
        client.match_prefix(&["kept"]).unwrap();
        client.locate("kept").unwrap();
        sample(&master, "kvkeep_cluster_lookups_total{result=\"hidden\"}") >= 1.0
    });
}

#[test]
fn the_hit_rate_counts_each_block_of_each_prompt_once() {
    let site = Site::open(spec(3, 1));
    let (scheduler, worker) = (site.client("acme"), site.client("acme"));
    let totals = || site.cluster.status().map(|status| (status.totals.hits, status.totals.misses)).unwrap();
    let load = |client: &kvkeep::Client, keys: &[String]| {
        let mut buffers = vec![vec![0; 100]; keys.len()];
        client.load_prefix(keys, &mut buffers).unwrap()
    };
    let mut expected = (0, 0);
    for (name, cached, length) in [("chat", 4, 40), ("new", 0, 7), ("whole", 5, 5), ("long", 3, 2 * MAX_PREFIX_BATCH)] {
        let keys: Vec<_> = (0..length).map(|block| format!("{name} {block}")).collect();
        for key in &keys[..cached] {
            worker.put(key, vec![7; 100]).unwrap();
        }
        let matched = |client: &kvkeep::Client| client.match_prefix(&keys).unwrap();
        let ways: [&dyn Fn() -> usize; 3] =
            [&|| load(&worker, &keys), &|| load(&worker, &keys[..matched(&scheduler)]), &|| {
                matched(&worker).min(load(&worker, &keys))
            }];
        for way in ways {
            assert_eq!(way(), cached);
            expected = (expected.0 + cached as u64, expected.1 + (length - cached) as u64);
            eventually("the prompt to be counted once", || totals() == expected);
        }
    }
}

#[test]
fn a_new_primary_knows_what_was_evicted_and_how_busy_the_standbys_are() {
    let mut site = Site::open(Spec { disk_size: 8 << 20, ..spec(3, 1) });
    let client = site.client("acme");
    let keys: Vec<_> = (0..60).map(|number| format!("block {number}")).collect();
    keys.iter().for_each(|key| save(&client, key));
    eventually("every master's slack", || {
        site.cluster.status().is_ok_and(|status| status.masters.iter().all(|master| master.busy.is_some()))
    });

    let old = site.cluster.primary().unwrap();
    site.cluster.masters[old].kill();
    eventually("evicted and new keys to be told apart", || {
        keys.iter().for_each(|key| _ = holds(&client, key));
        assert!(!holds(&client, "new"));
        let misses = site.cluster.status().map(|status| status.misses).unwrap_or_default();
        misses.never_saved > 0 && misses.evicted > 10 * misses.never_saved && misses.avoidable > 0
    });
    eventually("the metrics", || {
        let Ok(primary) = site.cluster.primary() else { return false };
        let evicted = r#"kvkeep_tenant_misses_total{tenant="acme",cause="evicted"}"#;
        sample(&site.cluster.masters[primary].address, evicted) > 0.0
    });
    let printed = site.run(&["status"]).succeeds();
    assert!(printed.contains("AT-TWICE-THE-DISKS\nall tenants ") && printed.contains(" BUSY "), "{printed}");
}

#[test]
fn summed_over_the_masters_each_lookup_and_eviction_counts_once_through_handovers() {
    let mut site = Site::open(Spec { disk_size: 8 << 20, ..spec(3, 1) });
    let (client, masters) =
        (site.client("acme"), Vec::from_iter(site.cluster.masters.iter().map(|it| it.address.clone())));
    let scrape = |series| Vec::from_iter(masters.iter().map(|master| sample(master, series)));
    let (mut hits, mut last) = (0.0, vec![0.0; 3]);
    for turn in 0..4 {
        for key in (0..30).map(|number| format!("{turn} {number}")) {
            save(&client, &key);
            hits += f64::from(u8::from(holds(&client, &key)));
        }
        eventually("the hits and evictions to be counted", || {
            let now = scrape(r#"kvkeep_cluster_lookups_total{result="hit"}"#);
            assert!(now.iter().zip(&last).all(|(now, last)| now >= last), "{last:?} fell to {now:?}");
            last = now;
            let evicted: f64 = scrape(r#"kvkeep_cluster_copies_dropped_total{cause="evicted"}"#).iter().sum();
            // A handover may catch an eviction in the log, and a hit that came late may be asked for again.
            let all = site.cluster.status().unwrap().totals.evicted as f64;
            (hits..hits + 20.0).contains(&last.iter().sum()) && (all - 20.0..=all).contains(&evicted)
        });
        site.run(&["handover"]).succeeds();
        site.cluster.wait_ready().unwrap();
    }
    assert!(hits > 100.0 && site.cluster.status().unwrap().totals.evicted > 40);
}

#[test]
fn a_large_clusters_status_is_short_and_begins_with_its_trouble() {
    let mut site = Site::open(spec(1, 23));
    (0..25).for_each(|tenant| save(&site.client(&format!("t{tenant}")), "key"));
    let last = site.cluster.status().unwrap().namespaces.pop().unwrap();
    site.cluster.nodes.iter_mut().find(|node| node.address == last.address).unwrap().kill();
    eventually("the dead disk to come first", || {
        site.run(&["status"]).succeeds().contains(&format!("VERSION\n{}", last.id))
    });
    let [short, whole] = [&["status"][..], &["status", "--all"]].map(|words| site.run(words).succeeds());
    assert!(short.contains("\nand 3 more, which --all lists") && short.contains("\nand 5 more,"), "{short}");
    let tenants = |text: &str| (0..25).filter(|tenant| text.contains(&format!("\nt{tenant} "))).count();
    assert_eq!([tenants(&short), tenants(&whole)], [20, 25]);
    eventually("the seats to be listed, and to leave the dead disk", || {
        let printed = site.run(&["status"]).succeeds();
        let seats =
            printed.split("\n\n").find(|table| table.starts_with("WITNESS-SEAT ")).expect("no seats are listed");
        seats.lines().skip(1).count() == 7 && !seats.contains(&last.id.to_string())
    });
}

#[test]
fn tenants_go_by_name_even_after_every_master_has_restarted() {
    let mut site = Site::open(spec(3, 1));
    save(&site.client("a \"b\""), "key");
    assert!(!holds(&site.client("stores nothing"), "key"));
    site.run(&["quota", "globex", "1GiB"]).succeeds();
    let names: Vec<_> = site.cluster.status().unwrap().tenants.iter().map(|tenant| tenant.label()).collect();
    assert_eq!(names, ["a \"b\"", "globex"]);
    let printed = site.run(&["status"]).succeeds();
    assert!(printed.contains("\na \"b\" ") && printed.contains("\nglobex "), "{printed}");
    // A standby hears a quota's name only through the log.
    let all_know = |site: &Site| {
        site.cluster.masters.iter().all(|master| get(&master.address, "/status.json").1.contains("globex"))
    };
    eventually("the names to be logged", || all_know(&site));
    site.cluster.masters[0].ask_for_snapshot();
    eventually("a snapshot", || !site.cluster.masters[0].snapshots().unwrap().finished.is_empty());
    site.cluster.stop_all();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    eventually("the names to be restored", || all_know(&site));
    let primary = &site.cluster.masters[site.cluster.primary().unwrap()].address;
    eventually("the metric", || sample(primary, r#"kvkeep_tenant_used_bytes{tenant="a \"b\""}"#) > 0.0);
}

#[test]
fn a_process_is_healthy_from_its_start_and_ready_once_it_can_serve() {
    let mut cluster = kvkeep_cluster::Cluster::plan(spec(3, 1)).unwrap();
    let servers = [&mut cluster.masters[0], &mut cluster.nodes[0]].map(|process| {
        process.start().unwrap();
        process.address.clone()
    });
    for server in &servers {
        eventually("a listener", || std::net::TcpStream::connect(server.as_str()).is_ok());
        eventually("health", || get(server, "/healthz").0 == 200);
        assert_eq!(get(server, "/readyz").0, 503);
    }
    cluster.start_all().unwrap();
    cluster.init(None).unwrap();
    servers.iter().for_each(|server| eventually("readiness", || get(server, "/readyz").0 == 200));
}

#[test]
fn other_web_sites_can_read_nothing_and_no_one_can_write() {
    let site = Site::open(spec(1, 0));
    let master = &site.cluster.masters[0].address;
    let ask = |line: &str, header: &str| http(master, &format!("{line} HTTP/1.1\r\n{header}\r\n\r\n"));
    assert_eq!(ask("POST /", "Host: localhost").0, 405);
    assert_eq!(ask("GET /status.json", "Host: rebound.example").0, 403);
    let shared = |origin| ask("GET /status.json", &format!("Origin: http://{origin}")).1.contains("allow-origin");
    assert_eq!([shared(master.as_str()), shared("localhost.example")], [true, false]);
}

#[test]
fn with_credentials_only_a_monitor_or_an_operator_sees_more_than_health() {
    let site = Site::secured(spec(1, 1));
    for (role, server) in [("master", &site.cluster.masters[0].address), ("node", &site.cluster.nodes[0].address)] {
        assert_eq!(["/healthz", "/metrics", "/status.json"].map(|path| get(server, path).0), [200, 403, 403]);
        let sees = |holder| https(&site, server, role, holder, "/metrics").contains("kvkeep_build_info");
        assert_eq!(
            [Some("monitor"), Some("operator"), Some("tenant-acme"), None].map(sees),
            [true, true, false, false]
        );
    }
}

#[test]
fn with_credentials_watch_serves_the_page_through_a_failover() {
    let mut site = Site::secured(spec(3, 1));
    let mut watch = command(["watch", "--masters", &site.cluster.masters_flag(), "--credentials"]);
    watch.arg(site.credentials().unwrap().join("operator.pem"));
    let mut watch = spawn_tied(watch).unwrap();
    let mut lines = BufReader::new(watch.stderr.take().unwrap()).lines().map(Result::unwrap);
    let address_in = |line: String| line.strip_prefix("The status page is at http://")?.strip_suffix('/')?.parse().ok();
    let page: Address = lines.find_map(address_in).expect("watch prints its address");
    let (code, html) = get(&page, "/");
    assert!(code == 200 && html.contains(r#"id="headline""#), "{html}");

    let shows = |tenant: &str| get(&page, "/status.json").1.contains(&format!("{tenant:?}"));
    save(&site.client("acme"), "key");
    eventually("the first tenant", || shows("acme"));
    assert!(!shows("rival"));
    let primary = site.cluster.primary().unwrap();
    site.cluster.masters[primary].kill();
    save(&site.client("rival"), "key");
    eventually("a tenant that only the new primary has seen", || shows("rival"));
    watch.kill().unwrap();
    watch.wait().unwrap();
}

#[test]
fn every_metric_in_the_dashboard_the_alerts_and_the_docs_is_served() {
    let site = Site::secured(spec(1, 1));
    site.run(&["quota", "acme", "1GiB"]).succeeds();
    save(&site.client("acme"), "key");
    assert!(holds(&site.client("acme"), "key"));
    let named = ["deploy/grafana-dashboard.json", "deploy/alerts.yml", "docs/monitoring.md"];
    let text = named.map(|path| fs::read_to_string(Path::new(ROOT).join(path)).unwrap()).concat();
    // The engines serve those with this prefix, and tests/engines looks for them there.
    let named = metric_names(&text.replace("(vllm|sglang|lmcache)[:_]", "engine_"));
    assert!(named.len() > 20);
    let servers = [("master", &site.cluster.masters[0].address), ("node", &site.cluster.nodes[0].address)];
    let mut last = Vec::new();
    eventually("every metric", || {
        let served = servers.map(|(role, server)| https(&site, server, role, Some("monitor"), "/metrics")).concat();
        let missing: Vec<_> = named.difference(&metric_names(&served)).cloned().collect();
        if missing != last {
            println!("missing: {missing:?}");
        }
        last = missing;
        last.is_empty()
    });

    // Rare counters are served at zero from a list, which must not outlive the code that counts them.
    let code = |dir| metric_names(&sources(&Path::new(ROOT).join("crates").join(dir)));
    let counted: BTreeSet<_> = ["core", "io/master", "io/net", "io/node"].into_iter().flat_map(code).collect();
    let listed = fs::read_to_string(Path::new(ROOT).join("crates/io/telemetry/src/recorder.rs")).unwrap();
    let counted = &counted | &metric_names(include_str!("../../../io/telemetry/src/log_queue.rs"));
    assert_eq!(metric_names(&listed).difference(&counted).collect::<Vec<_>>(), ["kvkeep_build_info"]);
}
