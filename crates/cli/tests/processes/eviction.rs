//! What a full cluster keeps, and the controls over it.

use std::{
    fs::{self, File},
    io::Write,
};

use flate2::{Compression, write::GzEncoder};
use kvkeep::{PutOptions, Status};

use crate::support::*;

const BLOCK: usize = 60 * KB;

/// Room for about 500 blocks.
fn small() -> Spec {
    Spec { disk_size: 16 << 20, ..spec(2) }
}

/// Puts blocks that nobody reads, a few at a time.
fn scan(rig: &Rig, name: &str, blocks: usize) -> Result<()> {
    (0..blocks / 10).try_for_each(|batch| rig.put(&format!("{name}{batch}"), 10, &[BLOCK]).map(drop))
}

#[test]
fn the_hot_set_outlasts_a_scan_after_a_promotion() -> Result<()> {
    let mut rig = Rig::with(small())?;
    let hot = rig.put("hot", 100, &[BLOCK])?;
    for round in 0..8 {
        rig.all_hit(&hot)?;
        scan(&rig, &format!("before{round}-"), 100)?;
    }
    rig.primary_process()?.kill();
    scan(&rig, "after", 600)?;
    let kept = hot.hits(&rig.client)?.len();
    assert!(kept >= 90, "{kept} of 100 hot blocks stayed");
    rig.finish()
}

#[test]
fn pins_outlast_a_scan() -> Result<()> {
    let rig = Rig::with(small())?;
    let pinning = rig.client.with_options(PutOptions { pin: true, ..PutOptions::default() });
    let (few, plain) = (Objects::new("few", 50, &[BLOCK]), rig.put("plain", 50, &[BLOCK])?);
    few.put(&pinning)?;
    scan(&rig, "first", 1000)?;
    rig.all_hit(&few)?;
    rig.all_miss(&plain)?;
    rig.finish()
}

#[test]
fn pinned_prompts_keep_their_heads_through_a_drain_a_failover_and_large_puts() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 16 << 20, ..spec(3) })?;
    let pinning = rig.client.with_options(PutOptions { pin: true, ..PutOptions::default() });
    let prompts = Vec::from_iter((0..10).map(|at| rig.put(&format!("prompt{at}"), 10, &[BLOCK])));
    let prompts = Result::<Vec<_>>::from_iter(prompts)?;
    for (at, prompt) in prompts.iter().enumerate() {
        // The last block is new, or exists.
        let keys = Vec::from_iter(prompt.keys().into_iter().chain((at < 5).then(|| format!("after{at}"))));
        assert_ne!(pinning.save_prefix(&keys, [&vec![0; BLOCK][..]])?[0].status, Status::Unavailable);
    }
    rig.run(&["drain", rig.nodes[0].address.as_str()]).succeeds();
    rig.primary_process()?.kill();
    scan(&rig, "small", 1000)?;
    (0..10).try_for_each(|at| Objects::new(&format!("large{at}"), 1, &[70 * BLOCK]).try_put(&rig.client).map(drop))?;
    prompts.iter().try_for_each(|prompt| rig.all_hit(prompt))?;
    rig.finish()
}

/// Nothing is read before the end. Hits that all came at one age would teach the policy to keep whatever nears that age.
#[test]
fn pins_cannot_fill_the_disks() -> Result<()> {
    let rig = Rig::with(small())?;
    let pinning = rig.client.with_options(PutOptions { pin: true, ..PutOptions::default() });
    let many = Objects::new("many", 600, &[BLOCK]);
    (0..60).try_for_each(|batch| many.numbered(batch * 10..batch * 10 + 10).put(&pinning))?;
    scan(&rig, "second", 1500)?;
    let kept = many.hits(&rig.client)?.len();
    assert!((50..200).contains(&kept), "{kept} pins stayed");
    rig.finish()
}

#[test]
fn large_pins_keep_a_quarter_of_the_space_however_few_they_are() -> Result<()> {
    let rig = Rig::with(Spec { disk_size: 64 << 20, ..spec(1) })?;
    let pinning = rig.client.with_options(PutOptions { pin: true, ..PutOptions::default() });
    let large = Objects::new("large", 28, &[2 * MB]);
    large.put(&pinning)?;
    scan(&rig, "small", 2500)?;
    let share = (large.hits(&rig.client)?.len() * 2 * MB) as f64 / rig.disk_of(0)?.capacity as f64;
    assert!((0.1..0.3).contains(&share), "pins hold {share} of the disk");
    rig.finish()
}

#[test]
fn a_prompt_larger_than_the_cluster_keeps_its_head() -> Result<()> {
    let rig = Rig::with(small())?;
    scan(&rig, "earlier", 600)?;
    let client = rig.client.with_timeout(kvkeep_cluster::PATIENCE);
    let keys: Vec<_> = (0..1500).map(|depth| format!("long{depth}")).collect();
    for _ in 0..2 {
        let answers =
            client.save_prefix(&keys, vec![&kvkeep_cluster::Value::new(b"long", 0).to_vec(BLOCK); keys.len()])?;
        let kept = client.match_prefix(&keys)?;
        assert!(kept >= 350, "{kept} leading blocks stayed, of about 500 that fit");
        assert!(answers[600..].iter().all(|answer| answer.status == Status::Declined));
    }
    rig.finish()
}

#[test]
fn a_spent_write_budget_declines_saves_and_stores_none_of_them() -> Result<()> {
    // Its burst is 2 MB, and it earns a block every three seconds.
    let node_args = ["--write-budget", "100"].map(Into::into).into();
    let rig = Rig::with(Spec { nodes: 1, node_args, ..small() })?;
    let client = rig.client.with_timeout(kvkeep_cluster::PATIENCE);
    let blocks = Objects::new("block", 150, &[BLOCK]);
    let answers = blocks.try_put(&client)?;
    let (saved, declined) = (count(&answers, Status::Saved), count(&answers, Status::Declined));
    assert!(saved >= 5 && declined >= 75 && saved + declined == 150, "{saved} saved, {declined} declined");
    let with = |status| blocks.chosen(answers.iter().map(|answer| answer.status == status));
    rig.all_hit(&with(Status::Saved))?;
    rig.all_miss(&with(Status::Declined))?;
    rig.finish()
}

#[test]
fn mixed_sizes_keep_a_disk_full_and_no_put_is_refused() -> Result<()> {
    let rig = Rig::with(Spec { disk_size: 64 << 20, ..spec(1) })?;
    let client = rig.client.with_timeout(kvkeep_cluster::PATIENCE);
    let sizes: Vec<_> = (0..37).map(|step| (100 + step * 733 % 1900) * KB).collect();
    let objects = Objects::new("object", 250, &sizes);
    for number in 0..objects.len() {
        assert_eq!(count(&objects.numbered([number]).try_put(&client)?, Status::Saved), 1);
    }
    let disk = rig.disk_of(0)?;
    assert!(disk.used * 100 >= disk.capacity * 95, "{} of {} bytes are live", disk.used, disk.capacity);
    rig.all_hit(&objects.numbered(240..250))?;
    rig.finish()
}

#[test]
fn bench_policy_reads_a_windows_trace_and_names_a_bad_line() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let path = dir.path().join("trace.jsonl");
    let bench = |text: &str| {
        fs::write(&path, text)?;
        command(["bench", "policy", "--trace", path.to_str().unwrap(), "--capacity-blocks", "4", "--json"]).output()
    };
    let good = bench("\u{feff}{\"hash_ids\": [1, 2]}\r\n\r\n{\"hash_ids\": [1, 3]}\r\n")?;
    let row: serde_json::Value = serde_json::from_slice(&good.stdout)?;
    assert_eq!((row["hit_rate"].as_f64(), row["lru_hit_rate"].as_f64()), (Some(0.25), Some(0.25)));
    let bad = bench("{\"hash_ids\": [1]}\n\noops\n")?;
    assert!(!bad.status.success() && String::from_utf8(bad.stderr)?.contains("line 3"));
    Ok(())
}

#[test]
fn bench_policy_sizes_nodes_from_a_trace_and_says_what_it_assumes() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let path = dir.path().join("trace.jsonl");
    // Ten prompts a second share two blocks, and each has one of its own. Two replicas' files are joined.
    let size = |time: &str, fields: &str, flags: &str| -> Result<_> {
        let line = |turn| format!("{{\"{time}\": {}, {fields} \"block_ids\": [0, 1, {}]}}\n", turn * 100, turn + 2);
        fs::write(&path, String::from_iter((0..300).step_by(2).chain((1..300).step_by(2)).map(line)))?;
        let words = ["bench", "policy", "--trace", path.to_str().unwrap(), "--capacity-blocks=24", "--json"];
        Ok(kvkeep(words.into_iter().chain(flags.split(' '))))
    };
    let ran = size("timestamp_ms", r#""block_bytes": 1000000,"#, "--node-speed=12MB")?;
    assert!(ran.error.contains("have been sorted") && ran.error.lines().count() == 1, "{}", ran.error);
    let row = ran.json();
    let figures = ["disk_bytes", "peak_read_bytes_per_second", "peak_written_bytes_per_second", "nodes"];
    assert_eq!(figures.map(|name| row[name].as_f64().unwrap()), [25e6, 20e6, 10e6, 5.0]);

    for (fields, tokens) in [(r#""block_tokens": 128,"#, 128), (r#""input_length": 700,"#, 256), ("", 512)] {
        let ran = size("timestamp", fields, "--model=llama-3-8b")?;
        assert_eq!(ran.error.contains("512 is assumed"), fields.is_empty());
        assert_eq!(ran.json()["block_bytes"], tokens * (128 << 10));
    }
    assert!(size("arrived", "", "--block-size=1MB")?.error.contains("give each line a `timestamp`"));
    size("arrived", "", "--write-budget=3")?.fails(1, "give each line a `timestamp`");
    Ok(())
}

#[test]
fn bench_policy_plays_a_gzipped_traces_sessions_side_by_side() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let path = dir.path().join("trace.jsonl.gz");
    // Ten turns of one block, for each of ten sessions in turn. The cache holds four blocks.
    let lru_hit_rate = |seconds_between_sessions: u32| -> Result<_> {
        let mut file = GzEncoder::new(File::create(&path)?, Compression::fast());
        for session in 0..10 {
            let start = session * seconds_between_sessions * 1000;
            writeln!(file, r#"{{"session_id": "s{session}", "timestamp": {start}, "hash_ids": [{session}]}}"#)?;
            for _ in 1..10 {
                writeln!(file, r#"{{"session_id": "s{session}", "delay": 1000, "hash_ids": [{session}]}}"#)?;
            }
        }
        file.finish()?;
        let report = kvkeep(["bench", "policy", "--trace", path.to_str().unwrap(), "--capacity-blocks", "4", "--json"]);
        Ok(report.json()["lru_hit_rate"].as_f64())
    };
    assert_eq!(lru_hit_rate(20)?, Some(0.9));
    assert_eq!(lru_hit_rate(0)?, Some(0.0));

    let whole = fs::read(&path)?;
    fs::write(&path, &whole[..whole.len() - 4])?;
    kvkeep(["bench", "policy", "--trace", path.to_str().unwrap()]).fails(1, "cannot read the trace");
    Ok(())
}

#[test]
fn a_large_put_among_small_hot_objects_evicts_what_it_needs_and_an_emptied_disk_is_one_range() -> Result<()> {
    let rig = Rig::with(Spec { disk_size: 256 << 20, ..spec(1) })?;
    let capacity = rig.disk_of(0)?.capacity as usize;
    let small = rig.put("small", capacity * 94 / 100 / (2 * MB), &[2 * MB])?;
    let hot = small.numbered((0..small.len()).step_by(2));
    (0..4).try_for_each(|_| rig.all_hit(&hot))?;

    let large = rig.put("large", 1, &[40 * MB])?;
    let evicted = small.len() - small.hits(&rig.client)?.len();
    assert!((10..=25).contains(&evicted), "{evicted} objects of 2 MB went for one of 40 MB");
    rig.all_hit(&hot)?;
    rig.all_hit(&large)?;

    let churn = Objects::new("churn", 30, &[17 * MB, 2 * MB, 40 * MB, 9 * MB, 31 * MB, 5 * MB, 23 * MB]);
    (0..churn.len()).try_for_each(|number| churn.numbered([number]).put(&rig.client))?;
    [small, large, churn].iter().try_for_each(|objects| objects.remove(&rig.client))?;
    rig.wait_for("the disk to be empty", |status| status.namespaces[0].used == 0)?;
    rig.put("whole", 1, &[capacity - 8 * KB - 200])?;
    let extents = rig.dump()?;
    assert!(matches!(extents[..], [only] if only.length + 4096 >= capacity as u64), "{extents:?}");
    rig.finish()
}

#[test]
fn a_large_put_among_small_holes_moves_objects_and_evicts_none() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 32 << 20, ..spec(1) })?;
    let count = rig.disk_of(0)?.capacity as usize * 90 / 100 / 8192;
    let small = Objects::new("small", count, &[8000]);
    small.put(&rig.client)?;
    let [kept, removed] = [0, 1].map(|first| small.numbered((first..count).step_by(2)));
    removed.remove(&rig.client)?;
    let held = kept.keys().iter().map(|key| rig.locate(key)).collect::<Result<Vec<_>>>()?;

    let large = Objects::new("large", 3, &[2 * MB]);
    (0..large.len()).try_for_each(|number| large.numbered([number]).put(&rig.client))?;
    let totals = rig.status()?.totals;
    assert!(totals.evicted == 0 && totals.copied > 0, "{totals:?}");
    let patient = rig.client.with_timeout(kvkeep_cluster::PATIENCE);
    for (key, location) in kept.keys().iter().zip(&held) {
        let mut buffer = vec![0; location.size as usize];
        let answer = patient.run(kvkeep::Operation::finish_get(location, &mut buffer))?.answers?[0];
        assert!(answer.is_hit(), "{key}: {answer:?}");
        assert!(kvkeep_cluster::Value::new(key.as_bytes(), 0).matches(&buffer));
    }
    rig.kill_all();
    rig.revive()?;
    rig.all_hit(&kept)?;
    rig.all_hit(&large)?;
    rig.finish()
}
