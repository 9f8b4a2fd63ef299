// Random views, buffer types, hints and calls, compared with a model that lists every byte. Each rank builds the
// accesses of all ranks from the seed. LIBRA_FILE_FIRST_SEED and LIBRA_FILE_SEED_COUNT select other seeds.

#include <algorithm>
#include <cstdlib>
#include <random>

#include "mpi/file/fixture.h"

namespace libra::test {
namespace {

using Offsets = std::vector<MPI_Aint>;

// A type whose lower bound is 0 and whose bytes ascend.
struct ModelType {
  MPI_Aint get_offset(std::size_t position) const {
    return static_cast<MPI_Aint>(position / offsets.size()) * extent + offsets[position % offsets.size()];
  }
  void append_instances(const ModelType& part, MPI_Aint displacement, int count) {
    for (std::size_t position = 0; position < count * part.offsets.size(); ++position) {
      offsets.push_back(displacement + part.get_offset(position));
    }
    extent = displacement + count * part.extent;
  }

  MPI_Datatype handle = MPI_BYTE;
  Offsets offsets;
  MPI_Aint extent = 0;
};

struct ModelAccess {
  MPI_Aint get_file_offset(std::size_t index) const { return displacement + filetype.get_offset(position + index); }

  ModelType filetype;
  ModelType buffer_type;
  MPI_Offset displacement = 0;
  MPI_Offset position = 0;
  int count = 0;
  std::size_t byte_count = 0;
};

enum class Form { kIndependent, kCollective, kNonblocking, kNonblockingCollective, kSplit };

class RandomAccessTest : public FileTest {
 protected:
  void run_seed(int seed) {
    random_.seed(seed);
    model_.assign(draw(0, 3000), 'x');
    write_contents(model_);
    open_file();
    for (int round = 0; round < 6; ++round) {
      set_random_hints();
      MPI_File_set_atomicity(file_, draw(0, 7) == 0);
      std::vector<ModelAccess> accesses(size_);
      std::ranges::generate(accesses, [this] { return create_access(); });
      const ModelAccess& access = accesses[rank_];
      MPI_File_set_view(file_, access.displacement, MPI_BYTE, access.filetype.handle, "native", MPI_INFO_NULL);
      const auto form = static_cast<Form>(draw(0, 4));
      draw(0, 1) == 0 ? check_read(access, form) : check_write(accesses, form, round);
    }
  }

 private:
  int draw(int min_value, int max_value) {
    return min_value + static_cast<int>(random_() % (max_value - min_value + 1));
  }

  void set_random_hints() {
    const char* const modes[] = {"enable", "enable", "automatic", "disable"};
    const int window_sizes[] = {draw(16, 200), draw(200, 5000), 1 << 20};
    set_hints({{"romio_cb_read", modes[draw(0, 3)]},
               {"romio_cb_write", modes[draw(0, 3)]},
               {"romio_ds_read", modes[draw(0, 3)]},
               {"cb_nodes", std::to_string(draw(1, size_))},
               {"cb_buffer_size", std::to_string(window_sizes[draw(0, 2)])}});
  }

  ModelType create_type(int depth) {
    const ModelType part = depth == 0 ? ModelType{MPI_BYTE, {0}, 1} : create_type(depth - 1);
    const int max_length = depth == 0 && draw(0, 3) == 0 ? 100 : 4;
    const int count = draw(1, 5);
    ModelType type;
    if (const int constructor = draw(0, 3); constructor == 0) {
      const int length = draw(1, max_length);
      const int stride = length + draw(0, 3);
      MPI_Type_vector(count, length, stride, part.handle, &type.handle);
      for (int index = 0; index < count; ++index) type.append_instances(part, index * stride * part.extent, length);
    } else {
      std::vector<int> lengths;
      Offsets displacements;
      std::vector<MPI_Datatype> handles;
      const int common_length = draw(1, max_length);
      for (int index = 0; index < count; ++index) {
        const ModelType& block = constructor == 1 && index % 2 == 1 ? ModelType{MPI_BYTE, {0}, 1} : part;
        lengths.push_back(constructor == 2 ? common_length : draw(index == 0 ? 1 : 0, max_length));
        displacements.push_back(type.extent + draw(0, 2) * draw(0, 9));
        handles.push_back(block.handle);
        type.append_instances(block, displacements.back(), lengths.back());
      }
      if (constructor == 1) {
        MPI_Type_create_struct(count, lengths.data(), displacements.data(), handles.data(), &type.handle);
      } else {
        MPI_Type_create_hindexed(count, lengths.data(), displacements.data(), part.handle, &type.handle);
      }
    }
    type.extent += draw(0, 1) * draw(0, 20);
    MPI_Type_create_resized(keep_type(type.handle), 0, type.extent, &type.handle);
    keep_type(type.handle);
    return type;
  }

  ModelAccess create_access() {
    const auto create_any_type = [this] {
      return draw(0, 4) == 0 ? ModelType{MPI_BYTE, {0}, 1} : create_type(draw(0, 2));
    };
    ModelAccess access{create_any_type(), create_any_type(), draw(0, 500), draw(0, 500)};
    const int instance_size = static_cast<int>(access.buffer_type.offsets.size());
    const int max_byte_count = draw(0, 15) == 0 ? 40000 : 2000;
    access.count = draw(0, 7) == 0 ? 0 : draw(1, 1 + max_byte_count / instance_size);
    access.byte_count = access.count * access.buffer_type.offsets.size();
    return access;
  }

  int run_read(const ModelAccess& access, Form form, char* data) {
    MPI_Datatype type = access.buffer_type.handle;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Status status;
    MPI_File_seek(file_, access.position, MPI_SEEK_SET);
    if (form == Form::kIndependent) MPI_File_read(file_, data, access.count, type, &status);
    if (form == Form::kCollective) MPI_File_read_at_all(file_, access.position, data, access.count, type, &status);
    if (form == Form::kNonblocking) MPI_File_iread_at(file_, access.position, data, access.count, type, &request);
    if (form == Form::kNonblockingCollective) MPI_File_iread_all(file_, data, access.count, type, &request);
    if (form == Form::kSplit) MPI_File_read_all_begin(file_, data, access.count, type);
    if (form == Form::kSplit) MPI_File_read_all_end(file_, data, &status);
    if (request != MPI_REQUEST_NULL) MPI_Wait(&request, &status);
    return get_count(status, MPI_BYTE);
  }

  int run_write(const ModelAccess& access, Form form, const char* data) {
    MPI_Datatype type = access.buffer_type.handle;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Status status;
    MPI_File_seek(file_, access.position, MPI_SEEK_SET);
    if (form == Form::kIndependent) MPI_File_write_at(file_, access.position, data, access.count, type, &status);
    if (form == Form::kCollective) MPI_File_write_all(file_, data, access.count, type, &status);
    if (form == Form::kNonblocking) MPI_File_iwrite(file_, data, access.count, type, &request);
    if (form == Form::kNonblockingCollective) {
      MPI_File_iwrite_at_all(file_, access.position, data, access.count, type, &request);
    }
    if (form == Form::kSplit) MPI_File_write_at_all_begin(file_, access.position, data, access.count, type);
    if (form == Form::kSplit) MPI_File_write_at_all_end(file_, data, &status);
    if (request != MPI_REQUEST_NULL) MPI_Wait(&request, &status);
    return get_count(status, MPI_BYTE);
  }

  void check_read(const ModelAccess& access, Form form) {
    std::string data(access.count * access.buffer_type.extent, '?');
    std::string expected_data = data;
    std::size_t count = 0;
    for (; count < access.byte_count && access.get_file_offset(count) < std::ssize(model_); ++count) {
      expected_data[access.buffer_type.get_offset(count)] = model_[access.get_file_offset(count)];
    }
    EXPECT_EQ(run_read(access, form, data.data()), count);
    EXPECT_TRUE(data == expected_data) << "read of form " << static_cast<int>(form);
  }

  // The ranks overlap and leave holes. A byte's value depends only on its offset, so the result is defined.
  void check_write(const std::vector<ModelAccess>& accesses, Form form, int round) {
    const auto get_value = [round](MPI_Aint offset) { return static_cast<char>(1 + (offset + 37 * round) % 251); };
    for (const ModelAccess& access : accesses) {
      for (std::size_t index = 0; index < access.byte_count; ++index) {
        const MPI_Aint offset = access.get_file_offset(index);
        if (offset >= std::ssize(model_)) model_.resize(offset + 1);
        model_[offset] = get_value(offset);
      }
    }
    const ModelAccess& access = accesses[rank_];
    std::string data(access.count * access.buffer_type.extent, '?');
    for (std::size_t index = 0; index < access.byte_count; ++index) {
      data[access.buffer_type.get_offset(index)] = get_value(access.get_file_offset(index));
    }
    EXPECT_EQ(run_write(access, form, data.data()), access.byte_count);
    EXPECT_TRUE(read_contents() == model_) << "write of form " << static_cast<int>(form);
  }

  std::mt19937_64 random_;
  std::string model_;
};

int read_setting(const char* name, int default_value) {
  const char* const text = std::getenv(name);
  return text != nullptr ? std::stoi(text) : default_value;
}

TEST_F(RandomAccessTest, MatchesTheModel) {
  const int first_seed = read_setting("LIBRA_FILE_FIRST_SEED", 0);
  const int seed_count = read_setting("LIBRA_FILE_SEED_COUNT", 40);
  for (int seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    run_seed(seed);
  }
}

}  // namespace
}  // namespace libra::test
