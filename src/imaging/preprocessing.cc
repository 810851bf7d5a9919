#include "imaging/preprocessing.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "imaging/content_checks.h"
#include "imaging/decoders.h"
#include "imaging/dicom_attributes.h"
#include "imaging/equalization.h"
#include "imaging/overlay/preview.h"
#include "imaging/pixel_task.h"
#include "imaging/resize.h"

namespace twinfer::imaging {
namespace {

constexpr double kMinCropFraction = 0.25;
constexpr double kMaxClaheClipLimit = 256;

Result<Image> decode_image(std::string_view file_contents, Windowing windowing, bool needs_fractions) {
  TWINFER_RETURN_IF_ERROR(check_file_size(file_contents.size()));
  // A DICOM preamble may hold anything, so this format is tested first.
  if (is_dicom(file_contents)) {
    return decode_dicom(file_contents, windowing, needs_fractions);
  }
  if (file_contents.starts_with("\x89PNG")) {
    return decode_png(file_contents);
  }
  if (file_contents.starts_with("\xff\xd8")) {
    return decode_jpeg(file_contents);
  }
  if (file_contents.starts_with("II") || file_contents.starts_with("MM")) {
    return decode_tiff(file_contents);
  }
  return make_error(ErrorCode::kInvalidArgument, "unsupported file format, expected DICOM, PNG, JPEG or TIFF");
}

// Python's round(), which the vendors' libraries use: ties go to the even integer.
uint32_t round_length(double length) { return static_cast<uint32_t>(std::nearbyint(length)); }

ResizeAxis select_axis_center(uint32_t resized_length, uint32_t count) {
  return {resized_length, round_length((resized_length - count) / 2.0), count};
}

// What happens to one axis, in this order. Padding is centred, with an odd pixel at the end.
struct AxisPlan {
  uint32_t framed_length = 0;  // The image is cropped or padded to this length.
  int64_t frame_offset = 0;    // Negative for padding.
  ResizeAxis resize;           // The result is padded to the tensor's length.
};

// The rows and the columns.
std::array<AxisPlan, 2> plan_axes(uint32_t height, uint32_t width, const Preprocessing& preprocessing) {
  const std::array<uint32_t, 2> image = {height, width};
  const std::array<uint32_t, 2> tensor = {preprocessing.height, preprocessing.width};
  const double fraction = preprocessing.crop_fraction;
  std::array<uint32_t, 2> framed = image;
  std::array<uint32_t, 2> resized = tensor;
  if (fraction != 0) {
    resized = {get_uncropped_length(tensor[0], fraction), get_uncropped_length(tensor[1], fraction)};
  }
  // The axis along which the image is longer than the aspect ratio of `resized` allows, and the other one.
  const size_t major = uint64_t{width} * resized[0] > uint64_t{height} * resized[1] ? 1 : 0;
  const size_t minor = 1 - major;
  const auto scale_length = [](double length, double numerator, double denominator) {
    return std::max(round_length(length * numerator / denominator), 1U);
  };
  switch (preprocessing.resize_mode) {
    case ResizeMode::kStretch:
      break;
    case ResizeMode::kCenterCrop:
    case ResizeMode::kXrvCenterCrop:
      if (fraction != 0) {
        resized[major] = uint64_t{resized[minor]} * image[major] / image[minor];
      } else {
        framed[major] = std::max<uint64_t>(uint64_t{image[minor]} * tensor[major] / tensor[minor], 1);
      }
      break;
    case ResizeMode::kLetterbox:
      resized[minor] = scale_length(image[minor], tensor[major], image[major]);
      break;
    case ResizeMode::kPad:
      framed[minor] = scale_length(image[major], tensor[minor], tensor[major]);
      break;
  }
  const auto plan_axis = [&](size_t axis) {
    const int64_t frame_offset = preprocessing.resize_mode == ResizeMode::kXrvCenterCrop
                                     ? image[axis] / 2 - framed[axis] / 2
                                     : (int64_t{image[axis]} - framed[axis]) / 2;
    return AxisPlan{framed[axis], frame_offset,
                    select_axis_center(resized[axis], std::min(resized[axis], tensor[axis]))};
  };
  return {plan_axis(0), plan_axis(1)};
}

Result<Image> fit_to_tensor(Image image, const Preprocessing& preprocessing) {
  const auto [rows, columns] = plan_axes(image.height, image.width, preprocessing);
  if (rows.framed_length < image.height || columns.framed_length < image.width) {
    image = crop_image(image, rows.frame_offset, columns.frame_offset, rows.framed_length, columns.framed_length);
  } else if (preprocessing.resize_mode == ResizeMode::kPad) {
    if (const Status status = check_image_size(rows.framed_length, columns.framed_length); !status.is_ok()) {
      return add_context(status.get_error(), "after padding");
    }
    image = pad_image(image, rows.framed_length, columns.framed_length, preprocessing.pad_level);
  }
  const ResizeFilter filter = preprocessing.resize_filter;
  image = preprocessing.is_floating_point() || is_floating_point_filter(filter)
              ? resize_in_floating_point(image, rows.resize, columns.resize, filter, preprocessing.pad_level)
              : resize_image(image, rows.resize, columns.resize, filter);
  return pad_image(image, preprocessing.height, preprocessing.width, preprocessing.pad_level);
}

void truncate_levels(Image& image) {
  for (size_t index = 0; index < image.fractions.size(); ++index) {
    image.samples[index] = static_cast<uint8_t>(image.get_level(index));
  }
  image.fractions.clear();
}

// The steps between the vendor's loader and the tensor.
Result<Image> transform_image(Image image, const Preprocessing& preprocessing) {
  const auto round_samples = [&] {
    if (!preprocessing.is_floating_point()) {
      image.fractions.clear();
    }
  };
  if (preprocessing.truncates_levels) {
    if (preprocessing.equalization == Equalization::kMinMax) {
      equalize_image(image, Equalization::kMinMax, 0);  // Its repetition below changes nothing.
    }
    truncate_levels(image);
  }
  round_samples();
  if (!preprocessing.equalizes_after_resize) {
    equalize_image(image, preprocessing.equalization, preprocessing.clahe_clip_limit);
    round_samples();
  }
  TWINFER_ASSIGN_OR_RETURN(image, fit_to_tensor(std::move(image), preprocessing));
  round_samples();
  if (preprocessing.equalizes_after_resize) {
    equalize_image(image, preprocessing.equalization, preprocessing.clahe_clip_limit);
  }
  return image;
}

AxisRange find_axis_range(const AxisPlan& plan, int64_t image_length, int64_t tensor_length) {
  const double scale = static_cast<double>(plan.framed_length) / plan.resize.resized_length;
  const int64_t tensor_offset = plan.resize.offset - (tensor_length - plan.resize.count) / 2;
  return {(double(plan.frame_offset) + double(tensor_offset) * scale) / double(image_length),
          double(tensor_length) * scale / double(image_length)};
}

// A gray image fills every channel.
PixelTensor convert_to_tensor(const Image& image, uint32_t channel_count) {
  PixelTensor tensor;
  tensor.reserve(image.get_pixel_count() * channel_count);
  for (size_t index = 0; index < image.samples.size(); ++index) {
    tensor.insert(tensor.end(), channel_count / image.channel_count, image.get_level(index) / 255);
  }
  return tensor;
}

// Sets `preview`, if the task needs it and it is null.
Result<PreprocessedImage> run_pixel_task(Result<Image> decoded_image, std::string_view file_contents,
                                         const PixelTask& task, std::shared_ptr<const Preview>& preview) {
  TWINFER_ASSIGN_OR_RETURN(Image image, std::move(decoded_image));
  const Preprocessing& preprocessing = task.preprocessing;
  if (task.checks_content) {
    TWINFER_RETURN_IF_ERROR(check_contrast(image));
    if (preprocessing.channel_count == 1 && is_dicom(file_contents)) {
      TWINFER_RETURN_IF_ERROR(check_absence_of_colour(image));
    }
  }
  if (task.needs_preview && preview == nullptr) {
    TWINFER_ASSIGN_OR_RETURN(Preview new_preview, create_preview(image, file_contents));
    preview = std::make_shared<const Preview>(std::move(new_preview));
  }
  if (preprocessing.channel_count == 1) {
    image = convert_to_gray(std::move(image));
  }
  // The libraries round differently along rows and columns, so the steps run in the vendor's orientation.
  const Reorientation reorientation = {.is_transposed = preprocessing.is_transposed};
  Preprocessing reoriented = preprocessing;
  if (preprocessing.is_transposed) {
    std::swap(reoriented.height, reoriented.width);
  }
  TWINFER_ASSIGN_OR_RETURN(image, transform_image(reorient_image(std::move(image), reorientation), reoriented));
  return PreprocessedImage{
      convert_to_tensor(reorient_image(std::move(image), reorientation), preprocessing.channel_count),
      task.needs_preview ? preview : nullptr};
}

}  // namespace

Status validate_preprocessing(const Preprocessing& preprocessing) {
  const auto [short_side, long_side] = std::minmax(preprocessing.height, preprocessing.width);
  if (short_side == 0 || long_side > kMaxTensorSideLength) {
    return make_error(ErrorCode::kInvalidArgument, "input size is {}x{}, expected 1 to {} pixels per side",
                      preprocessing.width, preprocessing.height, kMaxTensorSideLength);
  }
  if (preprocessing.channel_count != 1 && preprocessing.channel_count != 3) {
    return make_error(ErrorCode::kInvalidArgument, "input has {} channels, expected 1 or 3",
                      preprocessing.channel_count);
  }
  if (preprocessing.resize_mode > ResizeMode::kXrvCenterCrop || preprocessing.windowing > Windowing::kBitDepth ||
      preprocessing.resize_filter > ResizeFilter::kOpenCvIppCubic ||
      preprocessing.equalization > Equalization::kMinMax) {
    return make_error(ErrorCode::kInvalidArgument, "unknown resize_mode, windowing, resize_filter or equalization");
  }
  if (preprocessing.input_bits < kMinInputBits || preprocessing.input_bits > kMaxInputBits) {
    return make_error(ErrorCode::kInvalidArgument, "the input has {} bits, expected {} to {}", preprocessing.input_bits,
                      kMinInputBits, kMaxInputBits);
  }
  if (const double fraction = preprocessing.crop_fraction;
      fraction != 0 &&
      (preprocessing.resize_mode > ResizeMode::kCenterCrop || !(fraction >= kMinCropFraction && fraction <= 1))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the crop fraction is {}, expected {} to 1 and the resize mode stretch or center-crop", fraction,
                      kMinCropFraction);
  }
  if (preprocessing.pad_level > (preprocessing.uses_pad_level() ? 255 : 0)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the pad level is {}, expected 0 to 255 and the resize mode letterbox or pad, or the filter skimage",
        preprocessing.pad_level);
  }
  if (const double limit = preprocessing.clahe_clip_limit;
      preprocessing.equalization == Equalization::kClahe ? !(limit > 0 && limit <= kMaxClaheClipLimit) : limit != 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the CLAHE clip limit is {}; the equalization clahe, and no other, needs one above 0 and up to {}", limit,
        kMaxClaheClipLimit);
  }
  if (preprocessing.equalizes_after_resize && preprocessing.equalization == Equalization::kNone) {
    return make_error(ErrorCode::kInvalidArgument, "equalization after the resize needs an equalization method");
  }
  if (preprocessing.equalizes_after_resize && preprocessing.equalization == Equalization::kMinMax) {
    return make_error(ErrorCode::kInvalidArgument, "min-max after the resize is a normalization, not an equalization");
  }
  return {};
}

uint32_t get_uncropped_length(uint32_t tensor_length, double crop_fraction) {
  // A decimal fraction such as 0.8889 stands for 16/18.
  constexpr double kLengthTolerance = 0.02;
  return static_cast<uint32_t>(tensor_length / crop_fraction + kLengthTolerance);
}

ImageRegion find_input_region(uint32_t height, uint32_t width, const Preprocessing& preprocessing) {
  const auto [rows, columns] = plan_axes(height, width, preprocessing);
  return {find_axis_range(rows, height, preprocessing.height), find_axis_range(columns, width, preprocessing.width)};
}

Status check_file_size(size_t byte_count) {
  if (byte_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the file is empty");
  }
  if (byte_count > kMaxFileByteCount) {
    return make_error(ErrorCode::kInvalidArgument, "the file has {} bytes, above the limit of {}", byte_count,
                      kMaxFileByteCount);
  }
  return {};
}

PixelResults run_pixel_tasks(std::string_view file_contents, std::span<const PixelTask> tasks) {
  std::map<Windowing, std::vector<size_t>> indexes_by_windowing;
  for (size_t index = 0; index < tasks.size(); ++index) {
    indexes_by_windowing[tasks[index].preprocessing.windowing].push_back(index);
  }
  PixelResults results(tasks.size(), PreprocessedImage());
  for (const auto& [windowing, indexes] : indexes_by_windowing) {
    const bool needs_fractions = std::ranges::any_of(indexes, [&](size_t index) {
      return tasks[index].preprocessing.is_floating_point() || tasks[index].preprocessing.truncates_levels;
    });
    Result<Image> image = decode_image(file_contents, windowing, needs_fractions);
    std::shared_ptr<const Preview> preview;
    for (const size_t index : indexes) {
      // The last task takes the image, and the others copy it.
      results[index] = run_pixel_task(index == indexes.back() ? std::exchange(image, Image()) : image, file_contents,
                                      tasks[index], preview);
    }
  }
  return results;
}

Result<PixelTensor> split_pixel_result(Result<PreprocessedImage> result, Preview* preview) {
  TWINFER_RETURN_IF_ERROR(result);
  if (preview != nullptr) {
    *preview = *result->preview;
  }
  return std::move(result->pixels);
}

Result<PixelTensor> preprocess_image(std::string_view file_contents, const Preprocessing& preprocessing,
                                     bool checks_content, Preview* preview) {
  const std::array tasks = {PixelTask{preprocessing, checks_content, preview != nullptr}};
  return split_pixel_result(std::move(run_pixel_tasks(file_contents, tasks)[0]), preview);
}

}  // namespace twinfer::imaging
