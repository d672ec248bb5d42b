"""Positions that don't follow from the tokens. vLLM 0.32 takes no shift, and prunes videos only on a GPU."""

import numpy as np
import pytest
from harness import tokens
from test_vllm_inputs import CHUNK, before_hand_over, models, prompt_of, started, submit

SHIFT = {"mrope_position_delta": -180}


@pytest.mark.parametrize("rate", [0.5, None])
def test_positions_that_a_caller_or_a_pruned_video_shifts(tmp_path, options, rate):
    media = {"limit_mm_per_prompt": {"image": 0, "video": 1}, "skip_mm_profiling": True, "skip_tokenizer_init": False}
    with started(models.qwen2_5_vl(tmp_path / "model"), options, video_pruning_rate=rate, **media) as engine:
        score, _ = engine.ask(prompt := prompt_of(3), salt="computed")
        assert engine.ask(prompt, **SHIFT) == (score.expected, 0)
        assert engine.ask(prompt) == (score.expected, 3)
        assert engine.ask(prompt, mrope_position_delta=10**6) == (score.expected, 3)

        frames = np.random.default_rng(0).integers(256, size=(8, 224, 224, 3), dtype=np.uint8)
        video = frames, {"fps": 2.0, "duration": 4.0, "total_num_frames": 8, "frames_indices": list(range(8))}
        # In the second prompt, the token that opens the video ends a chunk.
        for words in CHUNK + 20, 2 * CHUNK - 1:
            text = [*tokens(words, words), "<|vision_start|><|video_pad|><|vision_end|>", *tokens(1, 200)]
            prompt = {"prompt": " ".join(map(str, text)), "multi_modal_data": {"video": video}}
            score, _ = engine.finish(name := submit(engine, prompt))
            chunks = (len(engine.ended[name].prompt_token_ids) - 1) // CHUNK
            assert chunks > 2
            assert engine.finish(submit(engine, prompt)) == (score.expected, 1 if rate else chunks)


def test_a_shift_that_another_connector_needs_stays_out_of_the_cache(tmp_path, named):
    more = {"kv_transfer_config": before_hand_over(named), "language_model_only": True}
    with started(models.qwen2_5_vl(tmp_path / "model"), named, **more) as engine:
        score, _ = engine.ask(prompt := prompt_of(3), salt="computed")
        engine.add(prompt[: 2 * CHUNK + 8], **SHIFT)
        engine.step_until(lambda: not engine.scheduler.has_requests())
        # vLLM's own cache gives it the shifted state.
        assert engine.ask(prompt)[0] != score.expected
        assert [engine.ask(prompt) for _ in range(2)] == [(score.expected, 0), (score.expected, 3)]
        assert engine.ask(prompt, **SHIFT)[1] == 0
        assert engine.ask(prompt, mrope_position_delta=0) == (score.expected, 3)
