//! `falling_load PREFILL RATE SECONDS LATER_RATE` prints a trace of mixed traffic whose rate changes once, for
//! `benchmarks/falling_load.py`.

use kvkeep_traffic::{Generator, Kind, Shape};

fn main() {
    let numbers: Vec<f64> = std::env::args().skip(1).map(|word| word.parse().expect("a number")).collect();
    let [prefill, rate, seconds, later_rate] = numbers[..] else { panic!("give four numbers") };
    let change = prefill / rate + seconds;
    let shape = Shape { requests_per_second: rate, max_blocks: 64, ..Shape::new(Kind::Mixed, 1) };
    for request in Generator::new(shape) {
        let at = request.at.as_secs_f64();
        let at = at.min(change) + (at - change).max(0.0) * rate / later_rate;
        if at > change + 2.0 * seconds {
            break;
        }
        println!("{}", serde_json::json!({ "timestamp": at * 1000.0, "hash_ids": request.blocks }));
    }
}
