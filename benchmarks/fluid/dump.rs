use kvkeep_traffic::*;
fn main(){for (s,n) in [(400,""),(100,"q")]{for seed in 1..=4u64{let mut o=String::new();
for r in Generator::new(Shape{sessions:s,max_blocks:64,requests_per_second:1.0,..Shape::new(Kind::Mixed,seed)}).take(14000){o+=&format!("{}",r.at.as_secs_f64());for b in r.blocks{o+=&format!(" {b}")}o+="\n";}
std::fs::write(format!("t{n}{seed}"),o).unwrap();}}}
