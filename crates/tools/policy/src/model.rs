//! The bytes of attention state in one block of a model.

use std::fs;

use clap::value_parser;
use serde_json::Value;

/// The values that each token leaves, over all layers: a key and a value for each KV head, or one latent vector.
const MODELS: [(&str, u64); 11] = [
    ("llama-3-8b", 32 * 2 * 8 * 128),
    ("llama-3-70b", 80 * 2 * 8 * 128),
    ("llama-3-405b", 126 * 2 * 8 * 128),
    ("mistral-7b", 32 * 2 * 8 * 128),
    ("mixtral-8x7b", 32 * 2 * 8 * 128),
    ("qwen2.5-7b", 28 * 2 * 4 * 128),
    ("qwen2.5-72b", 80 * 2 * 8 * 128),
    ("qwen3-8b", 36 * 2 * 8 * 128),
    ("qwen3-32b", 64 * 2 * 8 * 128),
    ("qwen3-235b", 94 * 2 * 4 * 128),
    ("deepseek-v3", 61 * (512 + 64)),
];
/// A hundred times any of those. It keeps the arithmetic in range.
const MAX_VALUES: u64 = 1 << 25;

#[derive(clap::Args)]
pub struct Blocks {
    /// Answer in bytes for this model: a name such as llama-3-70b, its config.json, or LAYERSxKV_HEADSxHEAD_DIM
    #[arg(long, value_parser = values_per_token)]
    model: Option<u64>,
    /// The tokens in each of the traffic's blocks
    #[arg(long, requires = "model", default_value_t = 512, value_parser = value_parser!(u32).range(1..=1 << 20))]
    block_tokens: u32,
    /// The type of the model's KV cache
    #[arg(long, requires = "model", value_enum, ignore_case = true, default_value = "bfloat16")]
    kv_dtype: Dtype,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Dtype {
    Fp8,
    #[value(alias = "bf16")]
    Bfloat16,
    #[value(alias = "fp16")]
    Float16,
    #[value(alias = "fp32")]
    Float32,
}

impl Blocks {
    /// Over all ranks, before compression.
    pub fn bytes(&self) -> Option<u64> {
        let value_bytes = match self.kv_dtype {
            Dtype::Fp8 => 1,
            Dtype::Bfloat16 | Dtype::Float16 => 2,
            Dtype::Float32 => 4,
        };
        Some(self.model? * u64::from(self.block_tokens) * value_bytes)
    }
}

fn product(factors: &[u64]) -> Option<u64> {
    factors.iter().try_fold(1u64, |product, &factor| product.checked_mul(factor))
}

fn values_per_token(model: &str) -> Result<u64, String> {
    let name = model.trim().to_lowercase().replace("llama-3.1", "llama-3").replace("llama-3.3", "llama-3");
    let shape: Option<Vec<u64>> = name.split('x').map(|number| number.parse().ok()).collect();
    let values = match (MODELS.iter().find(|known| known.0 == name), shape.as_deref()) {
        (Some(&(_, values)), _) => Some(values),
        (_, Some(&[layers, heads, dimension])) => product(&[layers, 2, heads, dimension]),
        _ if name.ends_with(".json") => {
            let text = fs::read_to_string(model).map_err(|error| format!("cannot read it: {error}"))?;
            of_config(&serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|error| error.to_string())?)
        }
        _ => {
            let names = MODELS.map(|known| known.0).join(", ");
            return Err(format!("expected a config.json, a shape such as 32x8x128, or one of {names}"));
        }
    };
    values.filter(|values| (1..=MAX_VALUES).contains(values)).ok_or_else(|| "that is no model's shape".into())
}

/// A Hugging Face configuration. Layers with a sliding window count in full, as their blocks are saved too.
fn of_config(config: &Value) -> Option<u64> {
    let config = config.get("text_config").unwrap_or(config);
    let field = |name: &str| config.get(name)?.as_u64();
    let (layers, heads) = (field("num_hidden_layers")?, field("num_attention_heads")?);
    if let Some(latent) = field("kv_lora_rank") {
        return product(&[layers, latent.checked_add(field("qk_rope_head_dim")?)?]);
    }
    let dimension = field("head_dim").or_else(|| field("hidden_size")?.checked_div(heads))?;
    product(&[layers, 2, field("num_key_value_heads").unwrap_or(heads), dimension])
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_name_a_shape_and_a_configuration_agree() {
        let llama =
            json!({"num_hidden_layers": 32, "num_attention_heads": 32, "num_key_value_heads": 8, "hidden_size": 4096});
        assert_eq!(
            [values_per_token("Llama-3.1-8B").ok(), values_per_token("32x8x128").ok(), of_config(&llama)],
            [Some(65_536); 3]
        );
        let latent =
            json!({"num_hidden_layers": 61, "num_attention_heads": 128, "kv_lora_rank": 512, "qk_rope_head_dim": 64});
        assert_eq!(of_config(&latent), values_per_token("deepseek-v3").ok());
    }

    #[test]
    fn an_unknown_model_is_refused_with_the_known_ones() {
        assert!(values_per_token("gpt").unwrap_err().contains("qwen3-32b"));
        assert!(values_per_token("0x8x128").is_err() && values_per_token("9999999999x9999999999x9").is_err());
    }
}
